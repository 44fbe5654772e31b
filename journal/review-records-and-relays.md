# Model review: TLS records, unsafe code and relays

A model that wrote none of this code read it at 4eb3bea2, with its tests. It ran no fuzzer and no sanitizer.

## TLS records

No defect was found in `crates/transport/src/tls/`, against RFC 8446, sections 4.6, 5 and 6.

| Subject | Why it holds |
|---|---|
| Nonces | One counter for each key and direction, taken before each use and checked for overflow. A cancelled or failed write ends the stream, so no record is sealed twice. Both ciphers get the same nonce and header. |
| Key updates | The update is the last record under its key, within 2^24. A received one must end its record. Any number of requests causes one update, before the next data. |
| Alerts | Each ends the connection, except `user_canceled`. A failed record fails all later reads. An alert never follows a partial write. |
| Limits | 16 KiB for a record, 64 KiB for a message or an unauthenticated peer, and 32 records without data |
| Truncation | The end of the socket is always an error, and frames have lengths. So no `close_notify` is needed. |
| The hand-over | rustls sees one record at a time, and a server has the client's Finished before it sends data |
| The thread's buffer | Only bytes that the socket has just written to it are read |

Two properties are left as they are. `ring` does not erase a replaced key, and AWS-LC does. Opened records stay in the thread's buffer until they are overwritten. Both matter only to someone who reads the process's memory, which also has its root secret.

## Unsafe code

The workspace has four blocks, and all are sound.

| Block | Why |
|---|---|
| `read_tcp_info`, `set_min_rto` | The lengths are those of the values, and `tcp_info` has only integers and starts as zeros. A wrong descriptor would give a wrong reading and no undefined behaviour. |
| `Vaes::expand_key`, `Vaes::write_stream` | Only `Vaes::new` builds the token, after it has detected AES, AVX2 and VAES. Neither function uses a pointer. |

## Relays

A relayed request passes the same check of roles as a direct one, and only agents and workers are relayed, once. The leader believes the follower's name for the client. That is within the threat model, since a dishonest replica could also become the leader, and the manual now says so.

| Finding | Fix | Test |
|---|---|---|
| The leader compared revisions only at a request's start. A long poll through an outdated follower was answered up to 65 s after its key was revoked. A direct one loses its connection. | It compares them again before it answers | `relayed_poll_gets_no_result_after_a_revocation`, with the planted bug `answer-revoked-relay` |
| All relayed calls between two replicas share 16,384 slots, and one bank could take them with long polls. Through the leader it could also fill the links on which the leader calls a bank that it cannot reach, which would then be missing. | 2,048 calls for each client, and a leader relays none | `one_client_fills_no_link_between_replicas` |
| No relay helps if the followers cannot connect to the leader | [A faster handover](bugs/unreachable-leader-expires-jobs.md) | There |

Eight agents or workers together can still fill a follower's link. The other clients then wait for the handover, as they did before relays.
That is [fixed](bugs/eight-clients-fill-relay-link.md) since.
