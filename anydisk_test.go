package tidecast_test

import _ "tidecast/internal/testkit/anydisk" // or the example would wait for ever where temporary folders are in memory
