# Served as /openapi.json. OpenApiTest compares it with the routes, and validates real requests and answers against it.
openapi: 3.1.0
info:
  title: Velocity
  version: "1"
  description: |
    Replicated windowed aggregates and exactly-once decisions. Every node accepts every request and routes it.
    Times are epoch milliseconds. Unknown members and query parameters, `null` and values of another type are refused
    with status 400. A body has at most 16 MiB. Later versions may add members to answers.
security:
  - credential: []
tags:
  - {name: events, description: Appends}
  - {name: reads, description: "Aggregates, stored events and key state"}
  - {name: decisions, description: Decisions and their outcomes}
  - {name: operations, description: "Status, probes and metrics"}

paths:
  /v1/streams:
    get:
      operationId: listStreams
      tags: [operations]
      summary: List the streams and their key names
      description: Needs role `read` on any stream.
      parameters:
        - $ref: "#/components/parameters/timeout_ms"
      responses:
        "200":
          description: The streams.
          content: {application/json: {schema: {$ref: "#/components/schemas/StreamList"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/streams/{stream}/events:
    post:
      operationId: appendEvent
      tags: [events]
      summary: Append an event, and get its primary key's aggregates
      description: Needs role `append`, and `read` for `include` and `features`. Safe to repeat with the same `id` and content.
      parameters:
        - $ref: "#/components/parameters/stream"
        - $ref: "#/components/parameters/timeout_ms"
        - $ref: "#/components/parameters/caller_time"
        - $ref: "#/components/parameters/include"
        - $ref: "#/components/parameters/exclude_current"
        - $ref: "#/components/parameters/features"
        - $ref: "#/components/parameters/features_timeout_ms"
        - $ref: "#/components/parameters/min_position"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Event"}}}
      responses:
        "200":
          description: The event is durable in two zones.
          content: {application/json: {schema: {$ref: "#/components/schemas/AppendAnswer"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/streams/{stream}/events/batch:
    post:
      operationId: appendEvents
      tags: [events]
      summary: Append up to 10,000 events
      description: Needs role `append`. The events succeed or fail independently, and may be applied in any order.
      parameters:
        - $ref: "#/components/parameters/stream"
        - $ref: "#/components/parameters/timeout_ms"
        - $ref: "#/components/parameters/caller_time"
        - $ref: "#/components/parameters/include"
        - $ref: "#/components/parameters/exclude_current"
        - $ref: "#/components/parameters/features"
        - $ref: "#/components/parameters/features_timeout_ms"
        - $ref: "#/components/parameters/min_position"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/EventBatch"}}}
      responses:
        "200":
          description: An answer or a problem for each event, in order.
          content: {application/json: {schema: {$ref: "#/components/schemas/AppendResults"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/streams/{stream}/events/list:
    post:
      operationId: listEvents
      tags: [reads]
      summary: List the events of a primary key, last appended first
      description: Needs role `list`. A page can be short or empty, and only one without `cursor` is the last.
      parameters:
        - $ref: "#/components/parameters/stream"
        - $ref: "#/components/parameters/timeout_ms"
        - $ref: "#/components/parameters/caller_time"
        - $ref: "#/components/parameters/min_position"
        - $ref: "#/components/parameters/max_staleness_ms"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ListRequest"}}}
      responses:
        "200":
          description: The events at one position, with the current values of their mutable fields.
          content: {application/json: {schema: {$ref: "#/components/schemas/EventPage"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/streams/{stream}/keys/erase:
    post:
      operationId: eraseKey
      tags: [operations]
      summary: Erase a primary key with its events, decisions, state and local keys
      description: Needs role `erase`. Final, and safe to repeat. Every later request for the key fails with `erased`.
      parameters:
        - $ref: "#/components/parameters/stream"
        - $ref: "#/components/parameters/timeout_ms"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ErasureRequest"}}}
      responses:
        "200":
          description: The erasure is durable in two zones.
          content: {application/json: {schema: {$ref: "#/components/schemas/ErasureAnswer"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/streams/{stream}/keys/{key_name}/{key_value}:
    get:
      operationId: readAggregates
      tags: [reads]
      summary: Read a key's aggregates
      description: Needs role `read`. A key with no events has zero counts and sums.
      parameters:
        - $ref: "#/components/parameters/stream"
        - $ref: "#/components/parameters/key_name"
        - $ref: "#/components/parameters/key_value"
        - $ref: "#/components/parameters/timeout_ms"
        - $ref: "#/components/parameters/caller_time"
        - $ref: "#/components/parameters/min_position"
        - $ref: "#/components/parameters/max_staleness_ms"
        - $ref: "#/components/parameters/sources"
        - $ref: "#/components/parameters/allow_partial"
      responses:
        "200":
          description: The aggregates.
          content: {application/json: {schema: {$ref: "#/components/schemas/AggregatesAnswer"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/streams/{stream}/keys/{key_name}/{key_value}/events/{id}:
    get:
      operationId: readEvent
      tags: [reads]
      summary: Read a stored event by its primary key
      description: Needs role `read`. The 404 problem of an unknown event also has the position and freshness of a read.
      parameters:
        - $ref: "#/components/parameters/stream"
        - $ref: "#/components/parameters/key_name"
        - $ref: "#/components/parameters/key_value"
        - {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/Identifier"}}
        - $ref: "#/components/parameters/timeout_ms"
        - $ref: "#/components/parameters/caller_time"
        - $ref: "#/components/parameters/min_position"
        - $ref: "#/components/parameters/max_staleness_ms"
      responses:
        "200":
          description: The event, with the current values of its mutable fields.
          content: {application/json: {schema: {$ref: "#/components/schemas/EventAnswer"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/streams/{stream}/keys/{key_name}/{key_value}/state:
    get:
      operationId: readState
      tags: [reads]
      summary: Read the state of a primary or local key
      description: Needs role `read`.
      parameters:
        - $ref: "#/components/parameters/stream"
        - $ref: "#/components/parameters/key_name"
        - $ref: "#/components/parameters/key_value"
        - $ref: "#/components/parameters/timeout_ms"
        - $ref: "#/components/parameters/caller_time"
        - $ref: "#/components/parameters/min_position"
        - $ref: "#/components/parameters/max_staleness_ms"
      responses:
        "200":
          description: The state, with defaults for the fields that no decision has set.
          content: {application/json: {schema: {$ref: "#/components/schemas/StateAnswer"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/streams/{stream}/keys/read:
    post:
      operationId: readKeys
      tags: [reads]
      summary: Read aggregates, events and state, with the keys in the body
      description: Needs role `read`. Keeps card numbers out of URLs.
      parameters:
        - $ref: "#/components/parameters/stream"
        - $ref: "#/components/parameters/timeout_ms"
        - $ref: "#/components/parameters/caller_time"
        - $ref: "#/components/parameters/min_position"
        - $ref: "#/components/parameters/max_staleness_ms"
        - $ref: "#/components/parameters/sources"
        - $ref: "#/components/parameters/allow_partial"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/KeyBatch"}}}
      responses:
        "200":
          description: An answer or a problem for each key, in order.
          content: {application/json: {schema: {$ref: "#/components/schemas/ReadResults"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/streams/{stream}/decisions/{name}:
    post:
      operationId: executeDecision
      tags: [decisions]
      summary: Execute a decision on an event or a key, once per idempotency key
      description: Needs role `decide`. A decline is status 200. Deduplicate payouts by `decision_id`, never by `replayed`.
      parameters:
        - $ref: "#/components/parameters/stream"
        - $ref: "#/components/parameters/decision_name"
        - {name: Idempotency-Key, in: header, required: true, description: "With or without double quotes. A key with a comma needs them.", schema: {$ref: "#/components/schemas/Identifier"}}
        - $ref: "#/components/parameters/timeout_ms"
        - $ref: "#/components/parameters/caller_time"
        - $ref: "#/components/parameters/min_position"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/DecisionRequest"}}}
      responses:
        "200":
          description: The outcome.
          content: {application/json: {schema: {$ref: "#/components/schemas/Outcome"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/streams/{stream}/decisions/{name}/outcomes/{idempotency_key}:
    get:
      operationId: findOutcome
      tags: [decisions]
      summary: Look up a stored outcome, without executing anything
      description: Needs role `read` or `decide`. The status is 404 if there is none.
      parameters:
        - $ref: "#/components/parameters/stream"
        - $ref: "#/components/parameters/decision_name"
        - {name: idempotency_key, in: path, required: true, schema: {$ref: "#/components/schemas/Identifier"}}
        - $ref: "#/components/parameters/timeout_ms"
        - $ref: "#/components/parameters/min_position"
        - $ref: "#/components/parameters/max_staleness_ms"
      responses:
        "200":
          description: The outcome.
          content: {application/json: {schema: {$ref: "#/components/schemas/Outcome"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/streams/{stream}/outcomes:
    get:
      operationId: readOutcomes
      tags: [decisions]
      summary: Read committed outcomes, in order per partition
      description: Needs role `read`. Only an empty page means that the cursor is at the end.
      parameters:
        - $ref: "#/components/parameters/stream"
        - {name: after, in: query, description: The previous page's `cursor`., schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
        - name: skip_expired
          in: query
          description: Without it, a page that would take `after` past expired or erased outcomes is an `outcomes_expired`.
          schema: {type: boolean, default: false}
        - name: skip_erased
          in: query
          description: Like `skip_expired`, and also passes the erased decisions on events and keys, which the page names in `erased`.
          schema: {type: boolean, default: false}
        - $ref: "#/components/parameters/timeout_ms"
        - $ref: "#/components/parameters/min_position"
        - $ref: "#/components/parameters/max_staleness_ms"
      responses:
        "200":
          description: A page.
          content: {application/json: {schema: {$ref: "#/components/schemas/OutcomePage"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/status:
    get:
      operationId: getStatus
      tags: [operations]
      summary: Get the state of the cluster, as this node sees it
      description: Needs role `read` on any stream.
      parameters:
        - $ref: "#/components/parameters/timeout_ms"
      responses:
        "200":
          description: The state, whether or not the cluster is healthy.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Problem"}

  /metrics:
    get:
      operationId: getMetrics
      tags: [operations]
      summary: Get this node's Prometheus metrics
      description: Needs role `read` on any stream.
      parameters:
        - $ref: "#/components/parameters/timeout_ms"
      responses:
        "200":
          description: Prometheus text format 0.0.4.
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}

  /openapi.json:
    get:
      operationId: getApiDescription
      tags: [operations]
      summary: Get this document
      description: Needs a credential with any role.
      parameters:
        - $ref: "#/components/parameters/timeout_ms"
      responses:
        "200":
          description: OpenAPI 3.1.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Problem"}

  /healthz:
    get:
      operationId: checkHealth
      tags: [operations]
      summary: Check that the process serves HTTP
      security: []
      parameters:
        - $ref: "#/components/parameters/timeout_ms"
      responses:
        "200":
          description: The process is alive.
          content: {application/json: {schema: {$ref: "#/components/schemas/Probe"}}}
        default: {$ref: "#/components/responses/Problem"}

  /readyz:
    get:
      operationId: checkReadiness
      tags: [operations]
      summary: Check that the node serves its partitions
      description: The status is 503 if it does not.
      security: []
      parameters:
        - $ref: "#/components/parameters/timeout_ms"
      responses:
        "200":
          description: Every replica on the node knows its owner and is current.
          content: {application/json: {schema: {$ref: "#/components/schemas/Probe"}}}
        default: {$ref: "#/components/responses/Problem"}

  /:
    get:
      operationId: getStatusPage
      tags: [operations]
      summary: Get the status page
      description: The page is static. It asks for a credential before it shows anything of the cluster.
      security: []
      parameters:
        - $ref: "#/components/parameters/timeout_ms"
      responses:
        "200":
          description: The page.
          content: {text/html: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}

components:
  securitySchemes:
    credential:
      type: http
      scheme: bearer
      description: Needed if the node has a `credentials_file`.

  parameters:
    stream: {name: stream, in: path, required: true, schema: {type: string}, example: transactions}
    decision_name: {name: name, in: path, required: true, schema: {type: string}, example: refund}
    key_name: {name: key_name, in: path, required: true, schema: {type: string}, example: card}
    key_value: {name: key_value, in: path, required: true, schema: {$ref: "#/components/schemas/KeyValue"}}
    timeout_ms:
      name: timeout_ms
      in: query
      description: Retries included. The default is 2,000, plus 1 per element of a batch, and 1,000 for the status.
      schema: {type: integer, minimum: 1, maximum: 600000}
    caller_time:
      name: Velocity-Time
      in: header
      description: The caller's current time in epoch milliseconds. If cluster time differs from it, aggregates are named as incomplete, and decisions are refused.
      schema: {type: integer, format: int64}
    min_position:
      name: min_position
      in: query
      description: Tokens that the answer must reflect.
      schema: {type: array, items: {$ref: "#/components/schemas/Token"}}
    max_staleness_ms:
      name: max_staleness_ms
      in: query
      description: Above 0, allows an answer that is marked `stale`. Outcomes are never stale.
      schema: {type: integer, format: int64, minimum: 0, default: 0}
    sources:
      name: sources
      in: query
      description: For a secondary key, lists the reflected offset of each source partition.
      schema: {type: boolean, default: false}
    allow_partial:
      name: allow_partial
      in: query
      description: For a secondary key, answers without the source partitions that are unavailable, and lists them in `missing_sources`.
      schema: {type: boolean, default: false}
    include:
      name: include
      in: query
      description: Names of secondary keys whose aggregates to return too.
      schema: {type: array, items: {type: string}}
    exclude_current:
      name: exclude_current
      in: query
      description: >-
        Returns the aggregates from before the event. A duplicate has those of the first answer, or none if that call
        lacked this option or is more than 24 hours old; its included keys are missing.
      schema: {type: boolean, default: false}
    features:
      name: features
      in: query
      description: The name of a feature set. The answer has the aggregates of each of its keys from before the event.
      schema: {type: string}
    features_timeout_ms:
      name: features_timeout_ms
      in: query
      description: A secondary key of the feature set that is not ready this long after the request's arrival is in `missing`.
      schema: {type: integer, minimum: 0, maximum: 10000, default: 15}

  responses:
    Problem:
      description: |
        | Status | Meaning |
        |---|---|
        | 400 | Invalid input; `detail` names the field and the limit |
        | 401, 403 | No valid credential; a missing role |
        | 404 | Unknown stream, key name, decision, event, outcome or route |
        | 405 | Another method is needed |
        | 409 | The cluster's state forbids the decision for now |
        | 413 | A size limit is exceeded |
        | 422 | The event id or idempotency key was used with another payload |
        | 429 | Overloaded |
        | 500, 504 | The outcome is unknown; repeat the same request |
        | 503 | No quorum, or `min_position` was not reached |
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}

  schemas:
    Identifier: {type: string, minLength: 1, maxLength: 256, description: 1 to 256 bytes of UTF-8.}
    KeyValue:
      type: string
      minLength: 1
      description: |
        1 to 256 bytes of UTF-8. A composite key has one such value per field, joined by commas, in which a comma or
        backslash is preceded by a backslash.
    Token: {type: string, pattern: "^[A-Za-z0-9_-]+$", description: An opaque position for `min_position`.}
    Time: {type: integer, format: int64, description: Epoch milliseconds.}
    Count: {type: integer, format: int64, minimum: 0}
    Names: {type: array, items: {type: string}}
    Values:
      type: object
      description: By field or parameter name. An answer shows a sensitive value as `hash:...`.
      additionalProperties: {type: [string, integer, boolean]}
    Position:
      type: object
      required: [partition, epoch, offset]
      properties:
        partition: {type: integer, minimum: 0}
        epoch: {$ref: "#/components/schemas/Count"}
        offset: {$ref: "#/components/schemas/Count"}
      additionalProperties: false

    Event:
      type: object
      description: At most 16 KiB in the binary encoding.
      required: [id, fields]
      properties:
        id: {$ref: "#/components/schemas/Identifier"}
        time: {$ref: "#/components/schemas/Time"}
        fields: {$ref: "#/components/schemas/Values"}
        include: {type: array, maxItems: 64, items: {type: string}, description: Adds to the query parameter.}
        exclude_current: {type: boolean}
        decision: {type: string, description: "A decision with `target: append` that guards the event."}
        parameters: {$ref: "#/components/schemas/Values"}
        outcome: {enum: [approved, declined], description: "The recorded outcome of the decision, whose conditions are then skipped. Needs `admin` on `*`."}
        reason: {type: string, description: Of a recorded decline.}
        decision_id: {type: string, description: "Required with `outcome`: the id of the original outcome, or `none` if the cluster has never decided the event."}
        mutable_values: {type: boolean, description: "Lets `fields` have mutable fields. Needs `admin` on `*`, and `outcome` beside a `decision`."}
      additionalProperties: false
      examples:
        - {id: e1, fields: {card: "4000", merchant: m1, amount: 1250}}
    EventBatch:
      type: object
      required: [events]
      properties:
        events: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/Event"}}
      additionalProperties: false
    KeyRead:
      type: object
      description: Reads the event `event_id`, or the key's `state`, and otherwise its aggregates.
      required: [key_name, key_value]
      properties:
        key_name: {type: string}
        key_value: {$ref: "#/components/schemas/KeyValue"}
        event_id: {$ref: "#/components/schemas/Identifier"}
        state: {type: boolean}
      not: {required: [event_id, state], properties: {state: {const: true}}}
      additionalProperties: false
    KeyBatch:
      type: object
      required: [keys]
      properties:
        keys: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/KeyRead"}}
      additionalProperties: false
    DecisionRequest:
      type: object
      description: "A decision with `target: event` needs `event_id`, and one with `target: key` takes none."
      required: [key]
      properties:
        key: {$ref: "#/components/schemas/Identifier"}
        event_id: {$ref: "#/components/schemas/Identifier"}
        parameters: {$ref: "#/components/schemas/Values"}
      additionalProperties: false
      examples:
        - {key: "4000", event_id: e1, parameters: {amount: 500}}

    AggregateMembers:
      required: [aggregates]
      properties:
        aggregates:
          type: object
          description: By name. A sum can exceed 64 bits. `min`, `max`, `avg`, `stddev`, `first` and `last` of no events are null.
          additionalProperties: {type: [number, string, boolean, "null"]}
        capped: {$ref: "#/components/schemas/Names", description: Distinct counts that exceed their cap.}
        incomplete:
          $ref: "#/components/schemas/Names"
          description: Aggregates that may not cover exactly their window, because they were just added or clocks were wrong.
    FreshnessMembers:
      properties:
        as_of: {$ref: "#/components/schemas/Time"}
        position: {$ref: "#/components/schemas/Position"}
        token: {$ref: "#/components/schemas/Token"}
        stale: {type: boolean, description: Whether `max_staleness_ms` was used to answer without a new proof.}
        staleness_ms: {$ref: "#/components/schemas/Count"}
    ReadMembers:
      allOf:
        - $ref: "#/components/schemas/FreshnessMembers"
      required: [as_of, position, token, stale, staleness_ms]
    OutcomeMembers:
      properties:
        outcome: {enum: [approved, declined]}
        reason: {type: string, description: Of a decline.}
        decision_id: {type: string, format: uuid, description: "Stable, so a payout can use it as its own idempotency key."}
        replayed: {type: boolean, description: False only in the answer of the attempt that executed the decision.}
        fields: {$ref: "#/components/schemas/Values", description: The event's mutable fields after the update.}
        state: {$ref: "#/components/schemas/Values", description: The key's state after the update.}
      dependentRequired:
        outcome: [decision_id, replayed, fields]

    AppendAnswer:
      type: object
      description: Has the members of an outcome if a decision guarded the event.
      allOf:
        - $ref: "#/components/schemas/AggregateMembers"
        - $ref: "#/components/schemas/OutcomeMembers"
        - type: object
          required: [status, as_of, position, token]
          properties:
            status: {enum: [applied, duplicate]}
            as_of: {$ref: "#/components/schemas/Time"}
            position: {$ref: "#/components/schemas/Position"}
            token: {$ref: "#/components/schemas/Token"}
            original_position: {$ref: "#/components/schemas/Position", description: Of a duplicate.}
            features: {type: object, additionalProperties: {$ref: "#/components/schemas/KeyFeatures"}}
            included: {type: object, additionalProperties: {$ref: "#/components/schemas/AggregatesAnswer"}}
            missing:
              $ref: "#/components/schemas/Names"
              description: Keys of the feature set and included keys that were not ready in time, or that the event has no value for.
      unevaluatedProperties: false
    KeyFeatures:
      type: object
      description: The aggregates of one key of a feature set. They never include the event itself.
      allOf:
        - $ref: "#/components/schemas/AggregateMembers"
        - type: object
          required: [position, as_of, stale, staleness_ms]
          properties:
            position: {$ref: "#/components/schemas/Position"}
            as_of: {$ref: "#/components/schemas/Time"}
            stale: {type: boolean, description: False only if the values reflect everything acknowledged before the call.}
            staleness_ms: {$ref: "#/components/schemas/Count"}
      unevaluatedProperties: false
    AggregatesAnswer:
      type: object
      allOf:
        - $ref: "#/components/schemas/AggregateMembers"
        - $ref: "#/components/schemas/ReadMembers"
        - type: object
          properties:
            missing_sources:
              type: array
              description: The partitions whose recent events may not be counted. The answer is then `stale`, and `staleness_ms` can exceed `max_staleness_ms`.
              minItems: 1
              items: {type: integer, minimum: 0}
            sources:
              type: array
              items:
                type: object
                required: [partition, offset]
                properties:
                  partition: {type: integer, minimum: 0}
                  offset: {$ref: "#/components/schemas/Count"}
                additionalProperties: false
      unevaluatedProperties: false
    EventAnswer:
      type: object
      allOf:
        - $ref: "#/components/schemas/ReadMembers"
        - type: object
          required: [time, fields, original_position]
          properties:
            time: {$ref: "#/components/schemas/Time"}
            fields: {$ref: "#/components/schemas/Values"}
            original_position: {$ref: "#/components/schemas/Position"}
      unevaluatedProperties: false
    ErasureRequest:
      type: object
      required: [key]
      properties:
        key: {$ref: "#/components/schemas/Identifier"}
      additionalProperties: false
    ErasureAnswer:
      type: object
      required: [status, key_name, token]
      properties:
        status: {enum: [erased]}
        key_name: {type: string, description: "The stream's primary key, as a value of which the key was erased."}
        had_data: {type: boolean, description: "Whether the key had a stored event, state or an aggregate. Absent if that is not known, as for a key that was erased earlier."}
        token: {type: string, description: "As `min_position`, it makes a bounded-stale read reflect the erasure."}
      additionalProperties: false
    ListRequest:
      type: object
      required: [key]
      properties:
        key: {$ref: "#/components/schemas/Identifier"}
        limit: {type: integer, minimum: 1, maximum: 1000, default: 100}
        cursor: {type: string, description: That of the previous page.}
        from: {type: integer, format: int64, description: "The lowest event time, in epoch milliseconds."}
        to: {type: integer, format: int64, description: The event time from which events are left out.}
      additionalProperties: false
    ListedEvent:
      type: object
      required: [id, time, fields, original_position]
      properties:
        id: {$ref: "#/components/schemas/Identifier"}
        time: {$ref: "#/components/schemas/Time"}
        fields: {$ref: "#/components/schemas/Values"}
        decision: {type: string, description: The decision that guarded the append.}
        outcome: {type: string, enum: [approved, declined]}
        reason: {type: string}
        decision_id: {type: string, format: uuid}
        rejected: {type: boolean, description: "Present if the event was declined without `on_decline`, and so counts in no aggregate."}
        original_position: {$ref: "#/components/schemas/Position"}
      additionalProperties: false
    EventPage:
      type: object
      allOf:
        - $ref: "#/components/schemas/ReadMembers"
        - type: object
          required: [events]
          properties:
            events: {type: array, items: {$ref: "#/components/schemas/ListedEvent"}}
            cursor: {type: string, description: Absent on the last page.}
      unevaluatedProperties: false
    StateAnswer:
      type: object
      allOf:
        - $ref: "#/components/schemas/ReadMembers"
        - type: object
          required: [state]
          properties:
            state: {$ref: "#/components/schemas/Values"}
      unevaluatedProperties: false
    Outcome:
      type: object
      allOf:
        - $ref: "#/components/schemas/OutcomeMembers"
        - type: object
          required: [outcome, position, token, time, decision, key, parameters]
          properties:
            position: {$ref: "#/components/schemas/Position"}
            token: {$ref: "#/components/schemas/Token"}
            time: {$ref: "#/components/schemas/Time"}
            decision: {type: string}
            idempotency_key: {type: string, description: Absent for a decision that guarded an append.}
            key: {type: string}
            event_id: {type: string}
            parameters: {$ref: "#/components/schemas/Values"}
      unevaluatedProperties: false
    OutcomePage:
      type: object
      required: [outcomes, cursor, expired_count]
      properties:
        outcomes: {type: array, items: {$ref: "#/components/schemas/Outcome"}}
        cursor: {type: string}
        expired_count: {type: integer, description: How many outcomes this page has passed because they expired unread.}
        erased:
          type: array
          description: The erased decisions on events and keys among those. Absent if there is none, as always without `skip_erased`.
          items:
            type: object
            required: [partition]
            properties:
              partition: {type: integer}
              idempotency_key: {type: string, description: Absent if release 0.4.0 has purged the decision.}
              decision_id: {type: string, format: uuid}
            additionalProperties: false
      additionalProperties: false
    AppendResults:
      type: object
      required: [results]
      properties:
        results:
          type: array
          items:
            oneOf:
              - $ref: "#/components/schemas/AppendAnswer"
              - $ref: "#/components/schemas/Problem"
      additionalProperties: false
    ReadResults:
      type: object
      required: [results]
      properties:
        results:
          type: array
          items:
            oneOf:
              - $ref: "#/components/schemas/AggregatesAnswer"
              - $ref: "#/components/schemas/EventAnswer"
              - $ref: "#/components/schemas/StateAnswer"
              - $ref: "#/components/schemas/Problem"
      additionalProperties: false
    Problem:
      type: object
      description: An RFC 9457 problem document.
      allOf:
        - $ref: "#/components/schemas/FreshnessMembers"
        - type: object
          required: [type, title, status, detail, code, retryable, outcome_unknown]
          properties:
            type: {type: string, format: uri}
            title: {type: string}
            status: {type: integer, minimum: 400, maximum: 599}
            detail: {type: string}
            code:
              enum: [invalid_input, invalid_token, incompatible, unauthenticated, forbidden, unknown_stream, unknown_key_name,
                unknown_decision, not_found, method_not_allowed, restore_not_accepted, aggregate_incomplete, archive_unavailable, too_large,
                identity_conflict, event_rejected, overloaded, internal_error, not_owner, wrong_shard, no_quorum, position_not_reached,
                outcome_unknown, outcomes_expired, erased]
            retryable: {type: boolean, description: Whether the same request can succeed later.}
            outcome_unknown: {type: boolean, description: Whether a write may have taken effect.}
      unevaluatedProperties: false

    Probe:
      type: object
      required: [status]
      properties:
        status: {enum: [ok, ready]}
      additionalProperties: false
    StreamList:
      type: object
      required: [streams]
      properties:
        streams:
          type: array
          items:
            type: object
            required: [name, keys]
            properties:
              name: {type: string}
              keys: {$ref: "#/components/schemas/Names", description: "The primary key first. Includes keys that a schema change has dropped."}
            additionalProperties: false
      additionalProperties: false
    Status:
      type: object
      required: [cluster_id, healthy, schema_version, layout_version, problems, nodes, partitions, metadata_group, moves,
        planned_move_count, pending_schema_version]
      properties:
        cluster_id: {type: string, format: uuid}
        healthy: {type: boolean}
        schema_version: {$ref: "#/components/schemas/Count"}
        pending_schema_version:
          $ref: "#/components/schemas/Count"
          description: The version that waits for its aggregates before it serves, or 0.
        layout_version: {$ref: "#/components/schemas/Count"}
        problems: {type: array, items: {type: string}}
        nodes: {type: array, items: {$ref: "#/components/schemas/NodeStatus"}}
        partitions: {type: array, items: {$ref: "#/components/schemas/PartitionStatus"}}
        metadata_group: {$ref: "#/components/schemas/PartitionStatus"}
        moves: {type: array, items: {$ref: "#/components/schemas/Move"}}
        planned_move_count: {$ref: "#/components/schemas/Count"}
      additionalProperties: false
    NodeStatus:
      type: object
      required: [id, zone, address, state, reachable, counters]
      properties:
        id: {type: integer}
        zone: {type: string}
        address: {type: string}
        state: {type: string, examples: [active, draining]}
        reachable: {type: boolean}
        counters: {type: object, additionalProperties: {type: integer, format: int64}}
      additionalProperties: false
    PartitionStatus:
      type: object
      required: [partition, owner, epoch, replicas]
      properties:
        partition: {type: integer, minimum: 0}
        owner: {type: [integer, "null"]}
        epoch: {$ref: "#/components/schemas/Count"}
        replicas: {type: array, description: The reachable ones., items: {$ref: "#/components/schemas/ReplicaStatus"}}
      additionalProperties: false
    ReplicaStatus:
      type: object
      required: [node, role, epoch, offset, staleness_ms]
      properties:
        node: {type: integer}
        role: {enum: [owner, follower, candidate, learner, unverified]}
        epoch: {$ref: "#/components/schemas/Count"}
        offset: {$ref: "#/components/schemas/Count"}
        staleness_ms: {type: [integer, "null"], description: Time since the replica was proven current; null if never.}
        problem: {type: string}
      additionalProperties: false
    Move:
      type: object
      required: [partition, from_node_id, to_node_id]
      properties:
        partition: {type: integer, minimum: 0}
        from_node_id: {type: integer}
        to_node_id: {type: integer}
      additionalProperties: false
