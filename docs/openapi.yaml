# `go test ./internal/api/httpapi -run OpenAPI` holds this file to the server.
openapi: 3.0.3
info:
  title: tidecast
  version: "1"
  description: >-
    A node's HTTP API. Publish on the post, and read on any node. operating/api.md explains it.
    An unknown or empty parameter gets 400, as does a repeated one that is not a list, and so does a compressed or multipart body. Fields that end in _s are seconds, and those in _pps are packets a second.
servers: [{url: "http://127.0.0.1:7380"}]
security: [{}, {token: []}, {password: []}]

paths:
  /v1/updates:
    get:
      operationId: subscribe
      summary: Read updates in order, and wait for more.
      parameters:
        - {name: from, in: query, schema: {type: string}, description: 'The first number to read, or "latest". The default is 1.'}
        - {name: after, in: query, schema: {type: string}, description: 'A cursor to start after, or "latest". Not with from.'}
        - {name: Last-Event-ID, in: header, schema: {type: string}, description: A cursor that overrides from and after.}
        - {name: lastEventId, in: query, schema: {type: string}, description: The same as that header.}
        - {name: count, in: query, schema: {type: integer, minimum: 0}, description: End after this many updates.}
        - {name: urgent, in: query, schema: {type: boolean}, description: Send only urgent updates.}
        - {name: caught_up, in: query, schema: {type: boolean}, description: Say when the reader has had every urgent update. Needs urgent.}
        - {name: ends, in: query, schema: {type: boolean}, description: Also send the routine updates that may end urgent ones. Needs urgent.}
        - $ref: "#/components/parameters/prefix"
        - {name: format, in: query, schema: {type: string, enum: [framed3]}, description: "Send binary in place of events, as the answer describes."}
        - {name: Tidecast-Place, in: header, schema: {type: string, enum: [record]}, description: Send the place of a reader from latest in binary too.}
        - {name: Tidecast-Notices, in: header, schema: {type: string, enum: ["true"]}, description: "Send every place, and in binary the last error too."}
        - {name: Tidecast-Labels, in: header, schema: {type: string, enum: ["true"]}, description: Send subjects in binary too.}
      responses:
        "200":
          description: |
            Server-Sent Events. One with no name holds an Update. "place" holds {"cursor":…}, and "caught_up" holds {"caught_up":…}.
            One named after the kind of a Problem holds that, and is the last. In this format `unknown_term` always comes in that way, so that a browser goes on
            reconnecting, and so does `too_many_readers` with `Accept: text/event-stream`. The line `:` comes every 10 s while there are no updates.
            As it passes over other subjects, the node sends the new cursor at most once a second, as an `id` alone.

            With `format=framed3`, each update is these fields in order. Numbers are big-endian.

            | Field | Bytes | Present |
            | --- | --- | --- |
            | Flags: 1 recovered, 2 has an origin, 4 urgent, 8 has a time, 16 has a label, 32 part of a file | 1 | Always |
            | Site, term, nonce and number | 16, 4, 8 and 8 | Always |
            | The origin's term, nonce and number | 4, 8 and 8 | With flag 2 |
            | Time, in milliseconds since 1970 | 8 | With flag 8 |
            | Length, and then the update | 4, and that many | Always |

            Flags 16 and 32 need `Tidecast-Labels`. With flag 16 the update starts with its label (design/packets.md). Without that header a crew's
            report comes wrapped in JSON, which can pass 1 MiB. A place has flags 64, and ends after its number. A lone byte 128 is a heartbeat, and with
            `caught_up`, 129 means true and 130 false. The last error is a byte 131, a length in 4 bytes, and its JSON.
          headers:
            Tidecast-Resume: {schema: {type: string}, description: 'The cursor of a reader from latest, or "latest" while that is unknown.'}
            Tidecast-Member: {schema: {type: integer}, description: "This node's `number`. The answer to /v1/state has it too."}
          content:
            text/event-stream: {schema: {type: string}}
            application/octet-stream: {schema: {type: string, format: binary}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "409": {$ref: "#/components/responses/Problem"}
        "410": {$ref: "#/components/responses/Problem"}
        "429": {$ref: "#/components/responses/Problem"}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: publish
      summary: Publish the body, of 1 byte to 1 MiB, as one update.
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/urgent"
        - $ref: "#/components/parameters/subject"
        - $ref: "#/components/parameters/subject_from"
        - $ref: "#/components/parameters/expires"
        - $ref: "#/components/parameters/to"
        - {name: new, in: query, schema: {type: boolean}, description: The key has never been used. Leave it out of a retry.}
        - {name: remove, in: query, schema: {type: boolean}, description: Remove the subject from the state. Send no body.}
        - {name: stamp, in: query, schema: {type: string, pattern: "^[0-9a-fA-F]{40}$"}, description: "When the update was made. Of two stamped updates of a subject, the higher holds it. A stamped removal spares a higher stamp, and removes an equal one."}
        - {name: as_of, in: query, schema: {type: string, format: date-time}, description: "With `remove`, the `time` of the value that is meant. A newer one from the other side of a split stays."}
      requestBody: {$ref: "#/components/requestBodies/Bytes"}
      responses:
        "200": {$ref: "#/components/responses/Outcome"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "409": {$ref: "#/components/responses/Outcome"}
        "413": {$ref: "#/components/responses/Outcome"}
        "424": {$ref: "#/components/responses/Outcome"}
        "503": {$ref: "#/components/responses/Outcome"}
        "504": {$ref: "#/components/responses/Outcome"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/updates/batch:
    post:
      operationId: publishBatch
      summary: Publish up to 16,384 updates and 16 MiB, in order.
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/format"
        - $ref: "#/components/parameters/urgent"
        - $ref: "#/components/parameters/subject"
        - $ref: "#/components/parameters/subject_from"
        - $ref: "#/components/parameters/expires"
        - $ref: "#/components/parameters/to"
      requestBody: {$ref: "#/components/requestBodies/Bytes"}
      responses:
        "200": {$ref: "#/components/responses/Outcomes"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "409": {$ref: "#/components/responses/Outcomes"}
        "413": {$ref: "#/components/responses/Outcome"}
        "424": {$ref: "#/components/responses/Outcomes"}
        "503": {$ref: "#/components/responses/Outcomes"}
        "504": {$ref: "#/components/responses/Outcomes"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/updates/stream:
    post:
      operationId: publishStream
      summary: Publish updates for as long as the request goes on.
      parameters:
        - {name: publisher, in: query, schema: {type: string}, description: The name under which updates are counted. The default is the key.}
        - {name: sent, in: query, schema: {type: integer, minimum: 0}, description: "How many of its updates were accepted before. If that is more than the post has counted it refuses, unless another post may have taken the rest, when it believes you after at most 10 s of retries."}
        - {name: skips, in: query, schema: {type: boolean}, description: The publisher has given up any of those that the post lacks.}
        - {name: new, in: query, schema: {type: boolean}, description: "These updates have never been sent before. Leave it out of a retry, or they may be published twice."}
        - {name: named, in: query, schema: {type: boolean}, description: "Each update follows a name and a space. Each name is taken once, and other content under it is refused. Sources with one `publisher` share a queue, which keeps their order."}
        - {name: may_lose_label, in: query, schema: {type: boolean}, description: Accept an update without its subject if the state is full.}
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/format"
        - $ref: "#/components/parameters/urgent"
        - $ref: "#/components/parameters/subject"
        - $ref: "#/components/parameters/subject_from"
        - $ref: "#/components/parameters/expires"
        - $ref: "#/components/parameters/to"
      requestBody: {$ref: "#/components/requestBodies/Bytes"}
      responses:
        "200": {$ref: "#/components/responses/OutcomeLines"}
        "400": {$ref: "#/components/responses/OutcomeLines"}
        "409": {$ref: "#/components/responses/OutcomeLines"}
        "413": {$ref: "#/components/responses/OutcomeLines"}
        "424": {$ref: "#/components/responses/OutcomeLines"}
        "503": {$ref: "#/components/responses/OutcomeLines"}
        "504": {$ref: "#/components/responses/OutcomeLines"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/waiting:
    post:
      operationId: reportWait
      summary: Tell the post how long the oldest update in your own queue has waited. At a spare it asks for a post.
      parameters:
        - {name: waited_s, in: query, required: true, schema: {type: number, minimum: 0}}
      responses:
        "200": {description: Noted., content: {application/json: {schema: {type: object}}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/state:
    get:
      operationId: state
      summary: Read the latest update of each subject.
      parameters:
        - $ref: "#/components/parameters/prefix"
        - {name: watch, in: query, schema: {type: boolean}, description: Go on to send each change.}
      responses:
        "200":
          description: Server-Sent Events. One with no name holds an Update, and the others hold a StateEvent. Without `watch` they end after `exact`. A reader that takes nothing for 30 s is cut off.
          content: {text/event-stream: {schema: {type: string}}}
        "429": {$ref: "#/components/responses/Problem"}
        "400": {$ref: "#/components/responses/BadRequest"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/heard:
    get:
      operationId: heard
      summary: Follow the reports of crews in reach that have not got to the post.
      parameters:
        - {name: once, in: query, schema: {type: boolean}, description: End after those that are waiting now.}
      responses:
        "200":
          description: Server-Sent Events, each of which holds a Heard.
          content: {text/event-stream: {schema: {type: string}}}
        "429": {$ref: "#/components/responses/Problem"}
        "400": {$ref: "#/components/responses/BadRequest"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/outbox:
    post:
      operationId: send
      summary: Queue a crew's report on any node, for the post to publish.
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/urgent"
        - {name: subject, in: query, schema: {type: string}, description: What the report is about. It is put under crews/NAME/.}
        - {name: new, in: query, schema: {type: boolean}, description: The key has never been used. Leave it out of a retry.}
      requestBody: {$ref: "#/components/requestBodies/Bytes"}
      responses:
        "200": {description: It is synced on this node., content: {application/json: {schema: {$ref: "#/components/schemas/ReportStatus"}}}}
        "413": {$ref: "#/components/responses/Outcome"}
        "503": {$ref: "#/components/responses/Outcome"}
        "504": {$ref: "#/components/responses/Problem"}
        "507": {$ref: "#/components/responses/Outcome"}
        "400": {$ref: "#/components/responses/BadRequest"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: outbox
      summary: List the reports that still wait at this node.
      responses:
        "200": {description: The urgent ones come first., content: {application/json: {schema: {$ref: "#/components/schemas/Outbox"}}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/outbox/keys:
    post:
      operationId: drawReportKey
      summary: Draw an Idempotency-Key for a report that is about to be sent. No retry under it can replace a later report. A key of your own may follow it after a space, and then names the report.
      responses:
        "200": {description: The key., content: {application/json: {schema: {type: object, required: [key], properties: {key: {type: string}}}}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/outbox/{id}:
    get:
      operationId: awaitReport
      summary: Wait up to 2 s for a report to be accepted or replaced.
      description: The answer outlasts restarts, for at least the last 8,192 reports. A replaced one may have been published too. 404 means that the node does not know, so send it again under its key.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        "200": {description: How it stands., content: {application/json: {schema: {$ref: "#/components/schemas/ReportStatus"}}}}
        "404": {$ref: "#/components/responses/Problem"}
        "400": {$ref: "#/components/responses/BadRequest"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/files:
    get:
      operationId: files
      summary: List the site's files by name. See operating/files.md.
      description: If the state is partial, each file says so, and an empty list becomes 410 with the kind `partial`.
      responses:
        "200": {description: The latest version of each., content: {application/json: {schema: {$ref: "#/components/schemas/Files"}}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/files/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    get:
      operationId: getFile
      summary: Read a file, or ranges of it. It waits for bytes that the node has yet to fetch.
      responses:
        "200": {$ref: "#/components/responses/FileBytes"}
        "206": {$ref: "#/components/responses/FileBytes"}
        "304": {description: If-None-Match names this version.}
        "412": {description: If-Match names another version.}
        "416": {description: The range is outside the file.}
        "404": {$ref: "#/components/responses/Problem"}
        "410": {$ref: "#/components/responses/Problem"}
        "400": {$ref: "#/components/responses/BadRequest"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putFile
      summary: Send a file of up to 4 GiB from the post. To resume, send all of it again.
      description: Behind a proxy, use `progress`. Behind nginx, which passes on no more of a request once its answer has begun, add `answer_last`. If-Match and the like are refused.
      parameters:
        - {name: sha256, in: query, schema: {type: string}, description: Refuse content with any other hash.}
        - {name: Idempotency-Key, in: header, schema: {type: string}, description: "The same key, name and content are put once, so a retry never replaces a later version."}
        - {name: new, in: query, schema: {type: boolean}, description: The key has never been used. Leave it out of a retry.}
        - {name: progress, in: query, schema: {type: boolean}, description: Answer 200 at once and then a line at least each second.}
        - {name: answer_last, in: query, schema: {type: boolean}, description: Give only the last line of progress.}
      requestBody: {$ref: "#/components/requestBodies/Bytes"}
      responses:
        "200":
          description: The file is accepted. With progress, the last line has either the file or a failure.
          content:
            application/json: {schema: {$ref: "#/components/schemas/File"}}
            application/x-ndjson: {schema: {$ref: "#/components/schemas/PutProgress"}}
        "409": {$ref: "#/components/responses/Outcome"}
        "413": {$ref: "#/components/responses/Outcome"}
        "503": {$ref: "#/components/responses/Outcome"}
        "504": {$ref: "#/components/responses/Outcome"}
        "507": {$ref: "#/components/responses/Outcome"}
        "400": {$ref: "#/components/responses/BadRequest"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: removeFile
      summary: Take a file out of the list, at the post.
      parameters:
        - {name: Idempotency-Key, in: header, schema: {type: string}, description: "The same key and name are removed once, so a retry never takes a later version."}
      responses:
        "200": {$ref: "#/components/responses/Outcome"}
        "409": {$ref: "#/components/responses/Outcome"}
        "503": {$ref: "#/components/responses/Outcome"}
        "504": {$ref: "#/components/responses/Outcome"}
        "404": {$ref: "#/components/responses/Problem"}
        "400": {$ref: "#/components/responses/BadRequest"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/orders:
    get:
      operationId: orders
      summary: The post's latest 16 urgent updates, the newest first, without crews' reports. A post that may lack some of them marks each as partial. It answers 503 while it opens its term, and while it fetches such history and has given no order since.
      responses:
        "200": {description: It is empty on any node but the post., content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Order"}}}}}
        "503": {$ref: "#/components/responses/Problem"}
        "400": {$ref: "#/components/responses/BadRequest"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/calls:
    get:
      operationId: calls
      summary: The calls for help that stand, the oldest first, with those that the post has only heard last. Any node but the post answers 409.
      responses:
        "200": {description: All of them., content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Call"}}}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        "503": {$ref: "#/components/responses/Problem"}
        "409": {$ref: "#/components/responses/Problem"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/orders/{order}:
    get:
      operationId: receipts
      summary: Who has acknowledged an urgent update, who has only received it, and who is missing. Any node but the post answers 409.
      parameters:
        - $ref: "#/components/parameters/most"
        - {name: order, in: path, required: true, schema: {type: string}, description: The urgent update's number or cursor.}
      responses:
        "200": {description: The lists so far., content: {application/json: {schema: {$ref: "#/components/schemas/Receipts"}}}}
        "404": {$ref: "#/components/responses/Problem"}
        "409": {$ref: "#/components/responses/Problem"}
        "400": {$ref: "#/components/responses/BadRequest"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/orders/{order}/ack:
    post:
      operationId: acknowledge
      summary: Say that this node's crew has seen an urgent update. It needs no link, and is safe to repeat.
      parameters:
        - {name: order, in: path, required: true, schema: {type: string}, description: The urgent update's number or cursor.}
      responses:
        "200":
          description: It is synced on this node. It is confirmed once the present post has it.
          content: {application/json: {schema: {type: object, required: [status, confirmed], properties: {status: {type: string, enum: [acknowledged]}, confirmed: {type: boolean}}}}}
        "404": {$ref: "#/components/responses/Problem"}
        "503": {$ref: "#/components/responses/Problem"}
        "400": {$ref: "#/components/responses/BadRequest"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/acknowledgements:
    get:
      operationId: acknowledgements
      summary: The urgent updates that this node's crew has acknowledged.
      responses:
        "200": {description: The cursors at which at least the latest 512 were first accepted., content: {application/json: {schema: {type: array, items: {type: string}}}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/published:
    get:
      operationId: published
      summary: List a publisher's accepted updates, on the post.
      parameters:
        - {name: publisher, in: query, required: true, schema: {type: string}}
        - {name: after, in: query, schema: {type: integer, minimum: 0}, description: How many to leave out at the start.}
      responses:
        "200": {description: Some of them., content: {application/json: {schema: {$ref: "#/components/schemas/Published"}}}}
        "503": {$ref: "#/components/responses/Problem"}
        "400": {$ref: "#/components/responses/BadRequest"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/status:
    get:
      operationId: status
      summary: What this node knows of the stream and its links.
      responses:
        "200": {$ref: "#/components/responses/Status"}
        "400": {$ref: "#/components/responses/BadRequest"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/overview:
    get:
      operationId: overview
      summary: The site as its post sees it. With any parameter, it has only the tablets that are asked for, and the first five of each state.
      parameters:
        - $ref: "#/components/parameters/most"
        - {name: state, in: query, schema: {type: string}, description: "Ask for those in this state, or with `beyond` those beyond the narrowest place."}
        - {name: name, in: query, schema: {type: string}, description: Ask for those whose names have this in them.}
        - {name: sort, in: query, schema: {type: string, enum: [need, name, lag, contact, disk]}, description: "What `most` chooses by. They are still listed by need."}
      responses:
        "200": {description: It is null on any node but the post., content: {application/json: {schema: {$ref: "#/components/schemas/Overview"}}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/members:
    get:
      operationId: members
      summary: The members that this node knows of.
      responses:
        "200":
          description: The members.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Member"}}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/terms/{key}:
    get:
      operationId: tenure
      summary: The terms that a key has opened.
      parameters:
        - {name: key, in: path, required: true, schema: {type: string, pattern: "^[0-9a-fA-F]{64}$"}}
      responses:
        "200": {description: What this node knows of them., content: {application/json: {schema: {$ref: "#/components/schemas/Tenure"}}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/holder:
    get:
      operationId: holder
      summary: The key that opened a cursor's term, and whether its revocation has ended that term.
      parameters:
        - {name: cursor, in: query, required: true, schema: {type: string}, description: An update's whole cursor.}
        - {name: key, in: query, schema: {type: string, pattern: "^[0-9a-fA-F]{64}$"}, description: An earlier answer's key in hex. It counts if this node has not heard of the term.}
      responses:
        "200": {description: What this node knows of it., content: {application/json: {schema: {$ref: "#/components/schemas/Holder"}}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/challenge:
    get:
      operationId: challenge
      summary: The text that the next proof must answer.
      responses:
        "200": {description: Its fields are empty on a node with a token., content: {application/json: {schema: {$ref: "#/components/schemas/Challenge"}}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/promote:
    post:
      operationId: promote
      summary: Make this node the post. It answers without waiting.
      parameters:
        - $ref: "#/components/parameters/proof"
        - {name: forget_keys, in: query, schema: {type: boolean}, description: Only have a post that lacks old history take unknown keys as new.}
      responses:
        "200": {$ref: "#/components/responses/Status"}
        "403": {$ref: "#/components/responses/Problem"}
        "409": {$ref: "#/components/responses/Problem"}
        "400": {$ref: "#/components/responses/BadRequest"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/min-rate:
    post:
      operationId: setMinRate
      summary: At the post, let slower tablets fall behind. It lasts through restarts and takeovers.
      parameters:
        - {name: pps, in: query, required: true, schema: {type: number, minimum: 0}}
      responses:
        "200": {$ref: "#/components/responses/Status"}
        "409": {$ref: "#/components/responses/Problem"}
        "400": {$ref: "#/components/responses/BadRequest"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: resetMinRate
      summary: Have each post go by its own --min-rate again.
      responses:
        "200": {$ref: "#/components/responses/Status"}
        "409": {$ref: "#/components/responses/Problem"}
        "400": {$ref: "#/components/responses/BadRequest"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/book:
    put:
      operationId: setBook
      summary: At the post, use a book that `tidecast book set` has made. It lasts through restarts and takeovers.
      requestBody: {$ref: "#/components/requestBodies/Bytes"}
      responses:
        "200": {$ref: "#/components/responses/Status"}
        "409": {$ref: "#/components/responses/Problem"}
        "400": {$ref: "#/components/responses/BadRequest"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: resetBook
      summary: At the post, go back to the built-in book alone.
      responses:
        "200": {$ref: "#/components/responses/Status"}
        "409": {$ref: "#/components/responses/Problem"}
        "400": {$ref: "#/components/responses/BadRequest"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/level:
    get:
      operationId: siteLevel
      summary: At the post, the site's level, and the members that are not ready for the next.
      responses:
        "200": {description: The level., content: {application/json: {schema: {$ref: "#/components/schemas/SiteLevel"}}}}
        "409": {$ref: "#/components/responses/Problem"}
        "400": {$ref: "#/components/responses/BadRequest"}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: raiseLevel
      summary: At the post, take the site to the newest level that the post speaks, for good.
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/Raise"}}}}
      responses:
        "200": {$ref: "#/components/responses/Status"}
        "409": {$ref: "#/components/responses/Problem"}
        "400": {$ref: "#/components/responses/BadRequest"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/republish:
    post:
      operationId: republish
      summary: Publish withheld updates again.
      parameters:
        - $ref: "#/components/parameters/proof"
        - {name: post, in: query, schema: {type: string}, description: The post that had accepted them.}
        - {name: dismiss, in: query, schema: {type: boolean}, description: Leave them out instead.}
      responses:
        "200": {$ref: "#/components/responses/Status"}
        "403": {$ref: "#/components/responses/Problem"}
        "409": {$ref: "#/components/responses/Problem"}
        "400": {$ref: "#/components/responses/BadRequest"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/appoint:
    post:
      operationId: appoint
      summary: Hand over an appointment that `tidecast site` has signed.
      requestBody: {$ref: "#/components/requestBodies/Bytes"}
      responses:
        "200": {$ref: "#/components/responses/Status"}
        "413": {$ref: "#/components/responses/Outcome"}
        "400": {$ref: "#/components/responses/BadRequest"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/revoke:
    post:
      operationId: revoke
      summary: Hand over a revocation, or the inventory that follows it, that `tidecast site` has signed.
      requestBody: {$ref: "#/components/requestBodies/Bytes"}
      responses:
        "200": {$ref: "#/components/responses/Status"}
        "413": {$ref: "#/components/responses/Outcome"}
        "400": {$ref: "#/components/responses/BadRequest"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/roster:
    post:
      operationId: roster
      summary: Hand over a roster that `tidecast site` has signed.
      requestBody: {$ref: "#/components/requestBodies/Bytes"}
      responses:
        "200": {$ref: "#/components/responses/Status"}
        "413": {$ref: "#/components/responses/Outcome"}
        "400": {$ref: "#/components/responses/BadRequest"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/lease:
    post:
      operationId: lease
      summary: Take or renew a lease, which lasts 5 s.
      parameters:
        - {name: name, in: query, required: true, schema: {type: string, maxLength: 256}}
        - {name: holder, in: query, required: true, schema: {type: string, maxLength: 256}}
      responses:
        "200": {description: Whether this holder has it., content: {application/json: {schema: {$ref: "#/components/schemas/Lease"}}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cursors:
    post:
      operationId: cursors
      summary: Ask for the post's cursor with each byte of the body. Any other node answers when it becomes the post.
      requestBody: {content: {application/octet-stream: {schema: {type: string, format: binary}}}}
      responses:
        "200": {description: One answer to a line until the body ends. An empty line comes each second., content: {application/jsonl: {schema: {$ref: "#/components/schemas/GivenCursor"}}}}
        "400": {$ref: "#/components/responses/BadRequest"}
        default: {$ref: "#/components/responses/Problem"}
  /metrics:
    get:
      operationId: metrics
      summary: The status, for Prometheus.
      responses:
        "200": {description: The metrics., content: {text/plain: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Problem"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: Needed if the node was started with a token.}
    password: {type: http, scheme: basic, description: The token as the password of any user.}

  parameters:
    key: {name: Idempotency-Key, in: header, schema: {type: string}, description: "Requests with the same key and body publish once. Quotes around it are ignored. Keep the same subject, expiry, stamp, urgency and addressees too."}
    urgent: {name: urgent, in: query, schema: {type: boolean}, description: Go before routine updates.}
    subject: {name: subject, in: query, schema: {type: string}, description: What the update is about.}
    subject_from: {name: subject_from, in: query, schema: {type: string}, description: The field of the update's JSON that gives its subject.}
    expires: {name: expires, in: query, schema: {type: string}, example: 10m, description: How long the subject stays in the state.}
    to: {name: to, in: query, schema: {type: array, items: {type: string}}, description: "With `urgent`, a call sign or a team that alone is to be alarmed. Repeat it for more. One that means nobody is refused with 409."}
    most: {name: most, in: query, schema: {type: integer, minimum: 0}, description: Cut each list of tablets short at so many. The counts stay whole.}
    prefix: {name: subject, in: query, schema: {type: string}, description: Send only subjects that start with this.}
    proof: {name: Tidecast-Proof, in: header, schema: {type: string}, description: The challenge's answer in hex. Needed on a node with no token.}
    format:
      name: format
      in: query
      schema: {type: string, enum: [lines, base64, framed, labelled], default: lines}
      description: >-
        How the body holds its updates. `lines` end in LF, CRLF or CR; blank lines and byte-order marks are dropped, and UTF-16 is refused. `base64` is
        the same with each line in base64. `framed` has each update after its length, in 4 bytes, big-endian. Only a stream takes `labelled`, which is
        `framed` with a label (design/packets.md) at the start of each update.

  headers:
    key: {schema: {type: string}, description: The key under which to send the request again.}
    retry: {schema: {type: integer}, description: Seconds after which to try again. Absent if that would not help.}

  requestBodies:
    Bytes: {content: {application/octet-stream: {schema: {type: string, format: binary}}}}

  responses:
    Status: {description: The node's status., content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
    Outcome:
      description: What became of the update.
      headers: {Idempotency-Key: {$ref: "#/components/headers/key"}, Retry-After: {$ref: "#/components/headers/retry"}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Outcome"}}}
    Outcomes:
      description: An outcome for each update, under the code of the last. A request that is refused as a whole gets only one.
      headers: {Idempotency-Key: {$ref: "#/components/headers/key"}, Retry-After: {$ref: "#/components/headers/retry"}}
      content:
        application/json:
          schema: {oneOf: [{type: array, items: {$ref: "#/components/schemas/Outcome"}}, {$ref: "#/components/schemas/Outcome"}]}
    OutcomeLines:
      description: A line for each update. The first that is not accepted is the last, and stands for the rest.
      headers: {Idempotency-Key: {$ref: "#/components/headers/key"}, Retry-After: {$ref: "#/components/headers/retry"}}
      content:
        application/x-ndjson: {schema: {$ref: "#/components/schemas/Outcome"}}
        application/json: {schema: {$ref: "#/components/schemas/Outcome"}}
    FileBytes:
      description: The bytes of one version.
      headers:
        ETag: {schema: {type: string}, description: Its SHA-256 in quotes. Send it as If-Range or If-Match with later ranges.}
        Tidecast-File: {schema: {type: string}, description: The File as JSON with an empty name.}
      content: {application/octet-stream: {schema: {type: string, format: binary}}}
    BadRequest:
      description: The request is malformed.
      content: {application/json: {schema: {anyOf: [{$ref: "#/components/schemas/Outcome"}, {$ref: "#/components/schemas/Problem"}]}}}
    Problem:
      description: >-
        401 is a wrong token, and 403 a wrong host, origin or proof. 503 may pass. A reader gets 409 for branch and other_site,
        410 for hole, 429 for too_many_readers and 503 for unknown_term.
      content: {application/json: {schema: {$ref: "#/components/schemas/Problem"}}}

  schemas:
    Cursor: {type: string, description: "A place in the stream, as SEQ@SITE.TERM.NONCE. It works on any node of the site."}
    Update:
      description: |
        It has text if it is UTF-8, and otherwise base64. See operating/api.md#read. These subjects mean something to tidecast:

        - `crews/NAME/…` is a crew's report. In NAME, a `/` is written `%2F` and a `%` is `%25`.
        - `files/NAME` ends a file. Its text is JSON with the `size` and `sha256`.
        - `orders/…` and `markers/…` come from the dispatcher's screen.
        - `ended/NAME` ends the report, alarm or order that has that `name`, and nothing else. `removed/ID` removes a feature that has no subject of its own.
        - `seen/NAME` marks a call for help as seen. For each reply, add a slash and a key of your own. Address it to the call's `sender` alone, and readers get that crew's present call sign in `to`.
        - `devices/UID` holds the name of the crew whose device that is.
        - `roster/FOLDER/call-sign`, `…/teams` (with commas between), `…/duty` (`on` or `off`) and `…/role` (`crew` or `observer`) are what `tidecast crew` publishes.
          The post refuses a wrong value. Removing one goes back to the roster.
        - `mqtt/TOPIC` is a sensor's reading.
        - `cot/UID` is a CoT event. `/lost` is added for a lost connection, `/breach` for a geofence's alert, `/alert` for an alarm or cancellation
          whose uid does not end in `-9-1-1`, and then `/to/` and the names of any addressees. A deletion has the subject of what it deletes, and a copy
          with another uid has `/deleted`. Alerts, chat, deletions and lost connections expire a day after they go stale, and archived markers never.

        A report from the map is a GeoJSON feature whose geometry is a point or null. Its property `kind` is `position` (on the subject `position`),
        `sos` or `safe` (urgent, on the subject `sos`), or `note`. It may have `text`, `accuracy_m`, `fix_age_s`, `made_ms`, which is the time of the press
        in milliseconds since 1970, and `photo`, the SHA-256 of a JPEG that follows as a report of its own.
      type: object
      required: [seq, cursor]
      properties:
        seq: {type: integer, format: int64}
        cursor: {$ref: "#/components/schemas/Cursor"}
        name: {type: string, description: "32 hexadecimal digits, the same for every copy of the update."}
        subject: {type: string}
        removed: {type: boolean}
        expires_s: {type: number}
        sender: {type: string, description: "The enrolled name of the tablet whose report this is. The post's own updates have none."}
        sent: {type: string, format: date-time, description: "When the report was queued, by its tablet's clock."}
        text: {type: string}
        base64: {type: string, format: byte}
        part: {type: boolean, description: This number went to a part of a file. Pass over it.}
        recovered: {type: boolean, description: "It comes late, from the other side of a split."}
        superseded: {type: boolean, description: Its subject already had a later update when it was published or recovered.}
        stamp: {type: string, description: "When it was made, if its publisher said. It is 40 hexadecimal digits, and sorts as text."}
        may_repeat: {type: boolean, description: "It may have come before, in a part of the log that the post lacked."}
        to: {type: array, items: {type: string}, description: "The call signs and teams that an order is addressed to, as its publisher gave them."}
        call_sign: {type: string, description: "What the report's sender was called when the post took it, if not by its name."}
        to_unsure: {type: boolean, description: "The post could not tell whom `to` means, or whose order this cancels, so it has gone to every crew."}
        for: {type: array, items: {type: integer}, description: "The numbers of the members whom an order, or its cancellation, is for. Every node gives the same. See `number` in the status."}
        for_others: {type: boolean, description: "It is an order, or its cancellation, and this node is not among those that it is for. Raise no alarm."}
        signed: {type: boolean, description: "It is an urgent report, and this node has checked its sender's own signature on it."}
        passed: {type: boolean, description: "It is a report that may have passed an earlier one of its sender's, or been passed by a later. Its stamp gives its place."}
        again: {type: boolean, description: "It is a second copy of an update or an event. After a split, an older one had come behind the first."}
        unjudged: {type: boolean, description: "Nobody could say whether it is superseded, since an earlier release recovered it, its post had a hole in its log, it may be a retry of one on a branch, or a forgotten removal may have had a higher stamp. Where both updates have stamps, compare those."}
        origin: {$ref: "#/components/schemas/Cursor"}
        urgent: {type: boolean}
        time: {type: string, format: date-time, description: "When the post sent it, by the post's clock. Never sort by it. Updates from early releases have none."}
    Outcome:
      description: What became of an update. See operating/api.md#publish.
      type: object
      required: [verdict, waited_s]
      properties:
        verdict: {type: string, enum: [accepted, refused, unknown]}
        seq: {type: integer, format: int64}
        cursor: {$ref: "#/components/schemas/Cursor"}
        waited_s: {type: number}
        reason: {type: string}
        retry_after_s: {type: number}
        untaken: {type: boolean, description: "Nothing was taken this time, but an earlier try may have got through."}
        repeat: {type: boolean, description: "It had been published before."}
        unreadable: {type: integer, format: int64, description: "So many of a stream's next updates were published in a part of the log that is lost. Skip them."}
        last: {type: integer, format: int64, description: "A resumed stream differs from the log. This update is its publisher's last there."}
    Problem:
      description: After a branch, undo the updates above the number of resume, and read on from it. See operating/api.md#cursors.
      type: object
      required: [reason]
      properties:
        reason: {type: string}
        kind: {type: string, enum: [branch, hole, no_file, other_site, partial, too_many_readers, unknown_term]}
        resume: {$ref: "#/components/schemas/Cursor"}
        first: {type: integer, format: int64, description: "After a hole, the number that comes next."}
        void: {type: boolean, description: "Some of the branch came from a revoked post, and may never come again. A later revocation can change this."}
        honest: {type: boolean, description: "With `void`, those that the cursor's own post first accepted will come again."}
        unsure: {type: boolean, description: "The cursor was only a number, so it may not be on the branch."}
    File:
      type: object
      required: [name, size, sha256, cursor]
      properties:
        name: {type: string}
        size: {type: integer, format: int64}
        sha256: {type: string}
        cursor: {$ref: "#/components/schemas/Cursor"}
        time: {type: string, format: date-time}
        partial: {type: boolean, description: Some updates are lost that may have replaced it.}
    Files:
      type: object
      required: [files]
      properties:
        files: {type: array, items: {$ref: "#/components/schemas/File"}}
    PutProgress:
      type: object
      required: [accepted_bytes]
      properties:
        accepted_bytes: {type: integer, format: int64}
        file: {$ref: "#/components/schemas/File"}
        failure: {$ref: "#/components/schemas/Outcome"}
    Spread:
      description: How many tablets a file has reached. lacking names up to 20 of the others.
      type: object
      required: [name, size, accepted_bytes, reached, missing]
      properties:
        name: {type: string}
        size: {type: integer, format: int64}
        sending: {type: boolean}
        accepted_bytes: {type: integer, format: int64}
        reached: {type: integer}
        missing: {type: integer}
        lacking: {type: array, items: {type: string}}
    StateEvent:
      description: "See operating/state.md#reading. With `whole`, each value is at least as new as at any `cursor`. `reset` comes with each connection, after a split, and when lost updates are found."
      type: object
      required: [kind]
      properties:
        kind: {type: string, enum: [whole, exact, reset]}
        cursor: {$ref: "#/components/schemas/Cursor"}
        partial: {type: boolean}
    Heard:
      description: |
        A report that has not reached the post. Merge these with the stream by `name`. On one subject the higher `stamp` wins, unless that one
        is `unjudged`, which must end no SOS. One with no stamp waited through an upgrade, and is the older. `heard` is one of these:

        - `waiting`: it is not known to have reached the post. An urgent one comes again when `crews` changes.
        - `published`: the post has it, or a later one on its subject. After a change of post it can be `waiting` again, so ring only once for each name.
        - `replaced`: a later one on its subject has been heard. Only its end replaces a call for help, no routine one replaces an urgent one, and an `unjudged` one replaces nothing.
        - `revoked`: its sender is revoked.
        - `forgotten`: this tablet had no room for it.
        - `reset`, `current`: all that are waiting come between these two, at the start of each connection.
      type: object
      required: [heard]
      properties:
        heard: {type: string, enum: [reset, current, waiting, published, replaced, revoked, forgotten]}
        name: {type: string, description: The same as in the stream.}
        subject: {type: string}
        stamp: {type: string}
        sender: {type: string}
        sent: {type: string, format: date-time}
        text: {type: string}
        base64: {type: string, format: byte}
        urgent: {type: boolean}
        unjudged: {type: boolean, description: "It may be a retry, and older than its stamp."}
        crews: {type: integer, description: "How many other tablets say that they hold an urgent one, up to 255."}
    ReportStatus:
      description: ReportStatus describes a report that this node has queued.
      type: object
      required: [id, status, bytes, since]
      properties:
        id: {type: string}
        status: {type: string, enum: [queued, accepted, replaced, lost]}
        seq: {type: integer, format: int64}
        cursor: {$ref: "#/components/schemas/Cursor"}
        subject: {type: string}
        urgent: {type: boolean}
        bytes: {type: integer}
        since: {type: string, format: date-time}
        reason: {type: string, description: Why it still waits.}
        crews: {type: integer, description: "How many other tablets say that they have heard an urgent one that waits, up to 255."}
        warning: {type: string, description: "That it is published without its subject."}
    Outbox:
      description: Outbox is what a node has yet to see in the stream.
      type: object
      required: [waiting]
      properties:
        waiting: {type: array, items: {$ref: "#/components/schemas/ReportStatus"}}
        damaged: {type: array, items: {type: string}, description: The files of reports that the disk has spoilt.}
        lost: {type: array, items: {$ref: "#/components/schemas/ReportStatus"}}
        withheld: {type: array, items: {type: string}, description: "Of each revoked post's term, the cursor of the last report that is too old to send again."}
        kept: {type: object, additionalProperties: {type: integer}, description: "How many reports of each other tablet wait here, by enrolled name."}
        without_subject: {type: array, items: {$ref: "#/components/schemas/ReportStatus"}}
    Published:
      description: Published lists some of one publisher's accepted updates, in order.
      type: object
      required: [fingerprints, numbers]
      properties:
        fingerprints: {type: array, items: {type: integer, format: uint64}, nullable: true}
        numbers: {type: array, items: {type: integer, format: int64}, nullable: true}
        more: {type: boolean}
        untraced: {type: boolean}
    Challenge:
      description: Challenge is how a node with no token has a caller show that it can read the node's keys.
      type: object
      required: [challenge, folder]
      properties:
        challenge: {type: string}
        folder: {type: string}
    GivenCursor:
      description: Where the post stood once it had read that many bytes of the request.
      type: object
      required: [asked, cursor]
      properties:
        asked: {type: integer}
        cursor: {type: string}
    Lease:
      description: Only one holder has a lease at a time.
      type: object
      required: [held]
      properties:
        held: {type: boolean}
    Member:
      description: Member is somebody that a node knows of.
      type: object
      required: [number]
      properties:
        number: {type: integer}
        name: {type: string}
        key: {type: string, format: byte}
        listed: {type: boolean}
        appointed: {type: boolean}
        teams: {type: array, items: {type: string}}
        call_sign: {type: string, description: "Only the post and its spares have this, `off_duty` and the present `teams`."}
        off_duty: {type: boolean}
        unsure: {type: boolean, description: "The post cannot read all of the changes, so those three may be out of date."}
        observer: {type: boolean, description: "The subject `roster/FOLDER/role` is `observer`, so the post does not wait for it."}
        revoked: {type: boolean}
    Holder:
      description: Holder says whose a term was.
      type: object
      required: [void]
      properties:
        key: {type: string, format: byte}
        void: {type: boolean}
        owed: {type: boolean}
    Tenure:
      description: Tenure is what a node knows of a key's time as the post.
      type: object
      required: [known, rulings, facts, cutoff, settled, post, live, informed, checked, namesake]
      properties:
        known: {type: array, items: {$ref: "#/components/schemas/Term"}, nullable: true}
        rulings: {type: array, items: {type: array, items: {type: integer}}, nullable: true}
        facts: {type: array, items: {type: array, items: {type: integer}}, nullable: true}
        cutoff: {$ref: "#/components/schemas/Cutoff"}
        settled: {type: boolean}
        post: {type: integer, nullable: true}
        live: {type: boolean}
        informed: {type: boolean}
        checked: {type: boolean}
        namesake: {type: boolean}
    Status:
      description: See operating/watching.md#status.
      type: object
      required: [name, site, uptime_s, number, version, level, oldest_level, newest_level, role, state, accepting, term, sure, forced_steps, takeover, post_contact, post_heard_s,
        highest_member, key, delivered, stale_s, live_stale_s, history_missing, packets, packets_made, pace_pps, holding_back, worst_lag_s,
        waiting, post_wait_s, stranded_branches, log_bytes, disk_free_bytes, links, counters]
      properties:
        name: {type: string}
        site: {type: string}
        uptime_s: {type: number}
        version: {type: string}
        warnings: {type: array, items: {type: string}}
        role: {type: string, description: "`post`, `spare` or `tablet`."}
        state: {type: string, description: "`joining`, `following`, or `fenced` for a post that has been replaced. On the post, `recovering`, `waiting for promote`, `refusing` or `accepting`."}
        accepting: {type: boolean}
        reason: {type: string, description: "Why no update could be accepted here, or why a spare is not ready."}
        term: {type: integer, description: "It rises each time a post starts."}
        post: {type: string, description: "That post's name, or `#number` if the name is unknown."}
        sure: {type: boolean, description: "The post began its term with the panel's answers."}
        forced_steps: {type: integer, description: "How many terms this node has begun without them."}
        stand_in: {type: boolean, description: "The post took over by itself, and will hand the role back."}
        panel: {type: array, items: {type: string}, description: "A spare shows it only once it is ready to take over."}
        takeover: {type: boolean, description: "This node takes over by itself. It is false while a node waits for `promote`."}
        post_contact: {type: string, description: "`heard`, `silent`, `lost`, `cut off`, `revoked`, or `searching` in a node's first 10 s."}
        post_heard_s: {type: number, nullable: true, description: "How long ago a post was heard."}
        previous_post: {type: string}
        post_changed_s: {type: number, description: "How long ago the role moved from `previous_post`. A node that was off or out of reach then has neither field."}
        next_post: {type: string, description: "Who is taking the role over."}
        number: {type: integer, description: "This node's, as a member."}
        highest_member: {type: integer}
        revoked: {type: array, items: {type: string}}
        key: {type: string, format: byte}
        revoked_keys: {type: array, items: {type: string, format: byte}, description: "Use no node whose `key` another lists here."}
        unanswered: {type: array, items: {type: string}, description: "The tablets that a new post has not heard from."}
        awaited: {type: array, items: {type: string}, description: "Those of them that it waits for."}
        delivered: {type: integer, format: int64, description: "The number of the last update that can be read here."}
        cursor: {$ref: "#/components/schemas/Cursor"}
        post_time: {type: string, format: date-time, description: "The post's time in the newest packet here. Subjects expire by it."}
        post_now: {type: string, format: date-time, description: "The time at the post. On other nodes it may be late, but is never early."}
        stale_s: {type: number, description: "How long ago this node last knew that it had all that the post had accepted."}
        never_current: {type: boolean, description: "It has not been up to date since it started."}
        live_stale_s: {type: number, nullable: true, description: "Like `stale_s`, but it ignores old history that is still being fetched."}
        history_missing: {type: integer, format: int64, description: "How many older packets are still to be fetched."}
        waiting_for: {$ref: "#/components/schemas/Wait"}
        packets: {type: integer, format: int64, description: "How many this node holds in order."}
        packets_made: {type: integer, format: int64, description: "How many the post has made."}
        pace_pps: {type: number, description: "What the post sends."}
        holding_back: {type: boolean, description: "The post is offered more than that."}
        limit: {$ref: "#/components/schemas/Limit"}
        falling_behind: {type: array, items: {type: string}, description: "The tablets that this post does not slow for, since it is not their links that hold them back. Each comes after any starved relay beside it."}
        level: {type: integer, description: "The site's level. This release speaks those from `oldest_level` to `newest_level`."}
        oldest_level: {type: integer}
        newest_level: {type: integer}
        only_new_keys: {type: boolean, description: "This post lacks old history, so it takes a key that it does not know only with `new`."}
        min_rate_pps: {type: number}
        observer: {type: boolean, description: "This node is one, as the post last said, and so may fall behind."}
        min_rate_set: {type: boolean, description: "`tidecast min-rate` has set `min_rate_pps`."}
        book: {type: string}
        book_may_help: {type: boolean}
        worst_lag_s: {type: number, description: "How far behind the `slowest` tablet is. Only the post counts those that are catching up, and it leaves out observers that it does not wait for."}
        slowest: {type: string}
        lag_unknown: {type: integer, description: "On the post, how many tablets have yet to report, or were behind in a report over 10 s old. `worst_lag_s` may leave those out."}
        waiting: {type: integer, description: "How many updates wait at the post."}
        post_wait_s: {type: number, description: "How long the oldest update has waited, at the post or at its publisher. It is 0 on a tablet that hears no post."}
        stranded_branches: {type: integer, description: "How many are still to be published again."}
        withheld: {type: array, items: {$ref: "#/components/schemas/Withheld"}}
        log_bytes: {type: integer, format: int64}
        disk_free_bytes: {type: integer, format: int64, nullable: true}
        disk_trouble: {type: string}
        radio_trouble: {type: array, items: {type: string}}
        links: {type: array, items: {$ref: "#/components/schemas/LinkStatus"}, nullable: true}
        counters: {$ref: "#/components/schemas/Counters"}
    Order:
      description: Order is an urgent update, with counts of its receipts.
      type: object
      required: [seq, cursor, asked_s, counts]
      properties:
        seq: {type: integer, format: int64}
        cursor: {type: string}
        time: {type: string, format: date-time}
        text: {type: string, description: "The start of its body, as one line."}
        sender: {type: string}
        asked_s: {type: number, description: For how long this post has been asking.}
        gathering: {type: boolean, description: Some tablets may not have had time to answer or may have answered an earlier post.}
        partial: {type: boolean, description: "Only in the list of orders: the post lacks some of its history, so the list may lack earlier ones."}
        to: {type: array, items: {type: string}, description: The call signs and teams that it is addressed to.}
        to_unsure: {type: boolean, description: "The post could not tell whom they mean, so every tablet is listed."}
        first_post: {type: string, enum: [acknowledged, received, missing], description: "The list that has the site's first post, while another node is the post."}
        counts: {$ref: "#/components/schemas/OrderCounts"}
    Call:
      description: Call is an SOS that stands.
      type: object
      required: [seq, name, sender]
      properties:
        seq: {type: integer, description: It is 0 until the post has published it.}
        name: {type: string, description: "To mark it as seen, publish an urgent update to its sender under the subject `seen/` and this."}
        sender: {type: string}
        time: {type: string, format: date-time}
        text: {type: string}
        call_sign: {type: string, description: "What the caller is called now, if not by its name."}
        seen: {type: string, format: date-time, description: When it was first marked or replied to.}
        partial: {type: boolean, description: "The post has yet to read or recover some urgent updates, so there may be other calls, and this one may have been seen or have ended. If it then knows of none, it answers 503."}
    OrderCounts:
      description: OrderCounts counts each tablet once.
      type: object
      required: [acknowledged, received, missing]
      properties:
        off_duty: {type: integer}
        acknowledged: {type: integer}
        received: {type: integer}
        missing: {type: integer}
    Receipts:
      description: Receipts has every member that the order is for, but the post and the revoked, on one list, by its call sign.
      type: object
      required: [seq, cursor, asked_s, counts, acknowledged, received, missing]
      properties:
        seq: {type: integer, format: int64}
        cursor: {type: string}
        time: {type: string, format: date-time}
        text: {type: string, description: "The start of its body, as one line."}
        sender: {type: string}
        asked_s: {type: number, description: For how long this post has been asking.}
        gathering: {type: boolean, description: Some tablets may not have had time to answer or may have answered an earlier post.}
        partial: {type: boolean, description: "Only in the list of orders: the post lacks some of its history, so the list may lack earlier ones."}
        to: {type: array, items: {type: string}, description: The call signs and teams that it is addressed to.}
        to_unsure: {type: boolean, description: "The post could not tell whom they mean, so every tablet is listed."}
        first_post: {type: string, enum: [acknowledged, received, missing], description: "The list that has the site's first post, while another node is the post."}
        counts: {$ref: "#/components/schemas/OrderCounts"}
        off_duty: {type: array, items: {type: string}, description: "Those that are, and have not acknowledged an order to all or to their team."}
        acknowledged: {type: array, items: {type: string}}
        received: {type: array, items: {type: string}}
        missing: {type: array, items: {type: string}}
    SiteLevel:
      type: object
      required: [level, newest_level]
      properties:
        level: {type: integer}
        newest_level: {type: integer, description: The highest that the post speaks.}
        unready: {type: array, items: {$ref: "#/components/schemas/Unready"}}
    Unready:
      type: object
      required: [name]
      properties:
        name: {type: string}
        unheard: {type: boolean, description: It has no present report. Otherwise it runs an older release.}
        needed: {type: boolean, description: "It is a post, a spare or on the panel, and cannot be left out."}
    Raise:
      type: object
      properties:
        leave_out: {type: array, items: {type: string}, description: The names of tablets that may be older or unheard.}
    Release:
      type: object
      required: [newest_level, tablets]
      properties:
        version: {type: string}
        newest_level: {type: integer}
        tablets: {type: integer}
    Overview:
      description: Overview is the site as its post sees it.
      type: object
      nullable: true
      required: [offered_per_s, accepted_per_s, waiting, waited_s, history, scarce_packets, post, tablets, counts]
      properties:
        matches: {type: integer, description: "With any parameter, how many tablets were asked for, before `most`."}
        beyond: {type: integer, description: "With any parameter, how many are beyond the narrowest place."}
        offered_per_s: {type: number, description: "Over the last 5 s, without retries."}
        accepted_per_s: {type: number}
        waiting: {type: integer}
        waited_s: {type: number, description: "How long the oldest update has waited."}
        more_waiting: {type: boolean, description: "A publisher holds more."}
        min_rate_offer_pps: {type: number, description: "A minimum rate that would stop a few slow tablets from holding back the rest."}
        releases: {type: array, items: {$ref: "#/components/schemas/Release"}}
        files: {type: array, items: {$ref: "#/components/schemas/Spread"}}
        history: {type: array, items: {$ref: "#/components/schemas/Second"}, nullable: true, description: "The last 300 s."}
        why: {type: string, description: "Why the post refuses updates or holds them back."}
        scarce_packets: {type: integer, format: int64, description: "How much history is on fewer than three disks."}
        warnings: {type: array, items: {type: string}}
        narrowest: {$ref: "#/components/schemas/Narrows"}
        post: {$ref: "#/components/schemas/Tablet"}
        tablets: {type: array, items: {$ref: "#/components/schemas/Tablet"}, nullable: true}
        counts: {type: object, additionalProperties: {type: integer}, description: "How many tablets are in each state."}
    Term:
      description: Term names one life of a post.
      type: object
      required: [Count, Nonce]
      properties:
        Count: {type: integer}
        Nonce: {type: integer, format: uint64}
    Cutoff:
      description: Cutoff is the first packets of a term's history.
      type: object
      nullable: true
      required: [term, packets]
      properties:
        term: {$ref: "#/components/schemas/Term"}
        packets: {type: integer, format: int64}
    Limit:
      description: What holds this post back.
      type: object
      required: [rate_pps, rule]
      properties:
        rate_pps: {type: number, description: "What it may admit."}
        rule: {type: string, enum: [cut, search, window, changing, ceiling, bound, forming, restraint, channel], description: "The part of the governor that allows no more."}
        tablet: {type: string, description: "The one for which the limit is set."}
    Wait:
      description: Wait is the updates from First to Last, which the node is fetching for a reader.
      type: object
      required: [first, last, out_of_reach]
      properties:
        first: {type: integer, format: int64}
        last: {type: integer, format: int64}
        out_of_reach: {type: boolean, description: "No node in reach has the first."}
    Withheld:
      description: Withheld is what a member accepted as the post, in terms that the end of its key has undone.
      type: object
      required: [post, updates_here, updates_known]
      properties:
        post: {type: string}
        updates_here: {type: integer, format: int64}
        updates_known: {type: integer, format: int64, description: "How many any tablet knows of."}
    LinkStatus:
      description: LinkStatus is one authenticated link.
      type: object
      required: [peer, send_rate_pps, useful_in_pps, round_trip_s, silence_s]
      properties:
        peer: {type: string}
        send_rate_pps: {type: number, description: "What the link can send."}
        useful_in_pps: {type: number, description: "The new packets that it brings."}
        round_trip_s: {type: number}
        silence_s: {type: number}
        path: {type: string}
        path_bytes: {type: integer, description: "The longest datagram that passes."}
        version: {type: string}
        forger: {type: boolean}
    Counters:
      description: Counters are totals since the node started.
      type: object
      required: [frames_sent, frames_received, data_received, data_wasted, damaged_packets, forged_blocks, bytes_read, unsent]
      properties:
        frames_sent: {type: integer, format: int64}
        frames_received: {type: integer, format: int64}
        data_received: {type: integer, format: int64}
        data_wasted: {type: integer, format: int64}
        damaged_packets: {type: integer, format: int64}
        forged_blocks: {type: integer, format: int64}
        bytes_read: {type: integer, format: int64}
        unsent: {type: integer, format: int64}
    Second:
      description: Second is the updates of one second.
      type: object
      required: [offered, accepted]
      properties:
        offered: {type: integer}
        accepted: {type: integer}
    Narrows:
      description: Narrows is the smallest cut of the links that tablets have reported.
      type: object
      required: [rate_pps, links, beyond, limiting]
      properties:
        rate_pps: {type: number}
        links: {type: array, items: {$ref: "#/components/schemas/Link"}, nullable: true}
        beyond: {type: array, items: {type: string}, nullable: true}
        partial: {type: boolean}
        limiting: {type: boolean, description: "A relay helps only if this is true."}
        left_behind: {type: boolean, description: "The links are under the minimum rate."}
        places: {type: array, items: {$ref: "#/components/schemas/Narrows"}, description: "Up to eight places that are equally narrow."}
        more_places: {type: boolean}
    Tablet:
      description: Tablet is one member, as of its last report.
      type: object
      required: [name, state, contact_s, lag_s, behind_packets, intake_pps, disk_hours, disk_free_bytes]
      properties:
        name: {type: string}
        state: {type: string, description: "`current`, `behind`, `observing` (an observer that is behind), `trouble`, `silent`, `unheard`, `unconfirmed` (not heard lately), `awaited`, `answered`, `off` (off duty and not heard) or `revoked`."}
        trouble: {type: array, items: {type: string}}
        spare: {type: boolean}
        panel: {type: boolean}
        version: {type: string}
        contact_s: {type: number, nullable: true, description: "How long ago it reported."}
        lag_s: {type: number, nullable: true, description: "How out of date it was then."}
        behind_packets: {type: integer, format: int64}
        intake_pps: {type: number}
        catch_up_s: {type: number, description: "It is left out if the tablet is not gaining."}
        disk_hours: {type: number, nullable: true, description: "How long its disk lasts at the last hour's pace. It is null in the post's first 10 minutes, while nothing is published, and with `quota`."}
        disk_free_bytes: {type: integer, format: int64, nullable: true}
        observer: {type: boolean}
        needed: {type: boolean, description: "The post waits for this observer, which is some tablet's only way, or one of only two other disks."}
        quota: {type: boolean, description: "It makes room by itself."}
        links: {type: array, items: {$ref: "#/components/schemas/Link"}}
    Link:
      description: Link is a held link.
      type: object
      required: [to, rate_pps]
      properties:
        from: {type: string}
        to: {type: string}
        rate_pps: {type: number}
