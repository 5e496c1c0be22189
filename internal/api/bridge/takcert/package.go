package takcert

import (
	"archive/zip"
	"bytes"
	"fmt"
)

const manifest = `<MissionPackageManifest version="2">
  <Configuration>
    <Parameter name="uid" value="tidecast-atak"/>
    <Parameter name="name" value="tidecast"/>
    <Parameter name="onReceiveDelete" value="true"/>
  </Configuration>
  <Contents>
    <Content ignore="false" zipEntry="tidecast.pref"/>
    <Content ignore="false" zipEntry="tidecast-trust.p12"/>
    <Content ignore="false" zipEntry="tidecast-client.p12"/>
  </Contents>
</MissionPackageManifest>
`

// preferences give the certificates to this server alone, so that ATAK's others keep theirs. It unpacks them into cert/.
const preferences = `<?xml version="1.0" standalone="yes"?>
<preferences>
  <preference version="1" name="cot_streams">
    <entry key="count" class="class java.lang.Integer">1</entry>
    <entry key="description0" class="class java.lang.String">tidecast</entry>
    <entry key="enabled0" class="class java.lang.Boolean">true</entry>
    <entry key="connectString0" class="class java.lang.String">127.0.0.1:%d:ssl</entry>
    <entry key="caLocation0" class="class java.lang.String">cert/tidecast-trust.p12</entry>
    <entry key="caPassword0" class="class java.lang.String">` + password + `</entry>
    <entry key="certificateLocation0" class="class java.lang.String">cert/tidecast-client.p12</entry>
    <entry key="clientPassword0" class="class java.lang.String">` + password + `</entry>
  </preference>
</preferences>
`

// dataPackage is the same bytes each time.
func (k keys) dataPackage(port int) []byte {
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	add := func(name string, content []byte) { // writing to memory cannot fail
		entry, _ := archive.Create(name)
		_, _ = entry.Write(content)
	}
	add("MANIFEST/manifest.xml", []byte(manifest))
	add("tidecast.pref", fmt.Appendf(nil, preferences, port))
	add("tidecast-trust.p12", k.Trust)
	add("tidecast-client.p12", k.Client)
	_ = archive.Close()
	return packed.Bytes()
}
