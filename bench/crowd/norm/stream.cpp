// Carries standard input to the standard output of every receiver on one card, as a NORM stream.
//
//	stream CARD PORT ID                                       receives
//	stream CARD PORT ID BITS/S BLOCK PARITY GROUP-SIZE GRTT   sends, and prints what NORM has taken
#include <normApi.h>
#include <poll.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>

namespace {

const unsigned bufferBytes = 32 << 20;  // far more than 5 s of any channel, so that a repair is never too late
const unsigned socketBytes = 4 << 20;
const unsigned segmentBytes = 1400;
const unsigned mostParity = 32;
const int flushAfterMs = 20;  // a busier stream fills its segments

char buffer[1 << 16];

void require(bool done, const char* what) {
    if (!done) {
        fprintf(stderr, "cannot %s\n", what);
        exit(1);
    }
}

void print(size_t size) { require(fwrite(buffer, 1, size, stdout) == size && fflush(stdout) == 0, "print"); }

NormEvent await(NormInstanceHandle norm, NormEventType type) {
    NormEvent event;
    do {
        require(NormGetNextEvent(norm, &event), "get an event");
        require(event.type != NORM_RX_OBJECT_ABORTED, "keep the stream");
    } while (event.type != type);
    return event;
}

void receive(NormInstanceHandle norm, NormSessionHandle session) {
    NormSetDefaultSyncPolicy(session, NORM_SYNC_STREAM);
    require(NormStartReceiver(session, bufferBytes), "start the receiver");
    NormSetRxSocketBuffer(session, socketBytes);
    for (;;) {
        NormObjectHandle stream = await(norm, NORM_RX_OBJECT_UPDATED).object;
        unsigned size;
        do {
            size = sizeof buffer;
            require(NormStreamRead(stream, buffer, &size), "repair a gap");
            print(size);
        } while (size > 0);
    }
}

void send(NormInstanceHandle norm, NormSessionHandle session, double rate, int block, int parity, int groupSize, double grtt) {
    if (rate > 0) {
        NormSetTxRate(session, rate);
    } else {
        NormSetEcnSupport(session, false, false, true);  // the variant that tolerates a radio's losses
        NormSetCongestionControl(session, true);
    }
    NormSetGrttEstimate(session, 0.02);
    if (grtt > 0) {  // all its timers follow the slowest answer that it has lately had
        NormSetGrttMax(session, grtt);
        NormSetGrttEstimate(session, grtt);
    }
    NormSetGroupSize(session, groupSize);
    require(NormStartSender(session, 1, bufferBytes, segmentBytes, block, mostParity), "start the sender");
    NormSetAutoParity(session, parity);
    NormObjectHandle stream = NormStreamOpen(session, bufferBytes);
    require(stream != NORM_OBJECT_INVALID, "open the stream");
    pollfd input = {STDIN_FILENO, POLLIN, 0};
    for (ssize_t size; (size = read(STDIN_FILENO, buffer, sizeof buffer)) > 0;) {
        for (ssize_t taken = 0; (taken += NormStreamWrite(stream, buffer + taken, size - taken)) < size;) {
            usleep(5000);
        }
        print(size);
        for (NormEvent event; NormGetNextEvent(norm, &event, false) && event.type != NORM_EVENT_INVALID;) {
        }
        if (poll(&input, 1, flushAfterMs) == 0) {
            NormStreamFlush(stream, false, NORM_FLUSH_ACTIVE);
        }
    }
}

}  // namespace

int main(int count, char** words) {
    require(count == 4 || count == 9, "understand the arguments");
    NormInstanceHandle norm = NormCreateInstance();
    NormSessionHandle session = NormCreateSession(norm, "239.0.0.1", atoi(words[2]), atoi(words[3]));
    require(session != NORM_SESSION_INVALID && NormSetMulticastInterface(session, words[1]), "make a session");
    if (count == 4) {
        receive(norm, session);
    } else {
        send(norm, session, atof(words[4]), atoi(words[5]), atoi(words[6]), atoi(words[7]), atof(words[8]));
    }
}
