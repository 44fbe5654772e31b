# The 26 contradictions in the manual of 28eb9ef9

An independent model listed them. Where the stronger statement is a promise of the brief or of the guarantees, the product must change, and the manual keeps that statement. Elsewhere the general statement lacked a condition that another page had.

| Number | Subject | Result |
|---|---|---|
| 1 | What removes a job | Open: P1 stays, and the forced removal is a known issue. A [restored heir](bugs/restored-heir-loses-removed-shard.md) no longer loses the shard. |
| 2 | Pauses break only P8 | The promise stays. A [plain rename](hidden-debt-third-attempts.md) and three lost leases are known issues. |
| 3 | A terminal state never changes | The assumptions say what three rolled-back disks and a lost root secret cost. The second result is a known issue. |
| 4 | Ways to opt out of P11 | Open: P11 stays, and the five further settings are a known issue. |
| 5 | Every committed change counts | The statement names its mode and limits. |
| 6 | Either agent can fail | The promise stays, with a link to its known issues. |
| 7 | One hold counts the other | The statement names the loss of every copy. The wrong declines are fixed, or known issues. |
| 8 | No submitter causes an absence | Both pages give the 250 ms. |
| 9 | P8 with a slow member | The promise stays. Each exception is a known issue with an expected failure. |
| 10 | Overload blames no bank, and refuses within 200 ms | The 424 has [its own entry](bugs/saturated-leader-blames-banks.md). The late 429 is a known issue. |
| 11 | The targets of outages | The page states which are missed. |
| 12 | The capacity | The README and the performance page have one commit's runs. |
| 13 | An incomplete verdict is on time | Each page says how it counts. |
| 14 | No failover exceeds the budget | The statement names the attempts. The loss of `data/` is a known issue. |
| 15 | An unused unit costs nothing | The statement links to the limits of a refund. |
| 16 | The authority cannot change a key | The threat model names the fingerprints. The substitution is a known issue. |
| 17 | A silent bank | One [rule](slow-banks.md), on one page |
| 18 | A bank without the policy | By the code, it is missing with another version, and refuses without any. The table says so. |
| 19 | The links between banks | The page of outages names isolation. A lost connection [no longer causes it](bugs/handshake-storm-sustains-itself.md). |
| 20 | A read after the deadline | The API's page has P3's wording, and the other answers. |
| 21 | `ApiError` | The client's page names the exception. |
| 22 | An archive's loss | The limits give the lag, and the live jobs. |
| 23 | Nothing restarts | The statement names the one setting that does. |
| 24 | Every format has a version | The statement covers those without one. |
| 25 | `Retry-After` and a stopped agent | The promise stays: see [the bug](bugs/restart-forgets-retry-after.md). |
| 26 | Bytes for each loan, and the time to an exclusion | All pages have the measured 60 and 140 bytes. The exclusion starts after 1.5 s, and its two commits have ended after 2 s. |

The first settlement of 1, 2 and 4 added those exceptions to the guarantees. A second model found that this weakened them, so it was undone.
