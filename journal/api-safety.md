# Who may steer

## The problem

A POST moves a motor. On a beamline workstation the API listens on loopback with no login, next to a browser that has
other pages open. Off loopback it is on a facility's network, and wall displays should be able to look but not steer.

## Options for loopback

| Option | Why not, or why |
|---|---|
| A token on loopback too | The safest against other users of the machine, but `curl` and a first script stop working out of the box |
| Require `application/json` only | Stops forms and simple `fetch` calls, since JSON needs a preflight. Does nothing against DNS rebinding, where the page is same-origin |
| Check `Origin` against `Host` only | The same hole: under rebinding the two agree |
| **Both, and accept only loopback names in `Host`** | A rebound page still sends its own name. Chosen |

Any port is accepted in `Host`, so an SSH tunnel works. A reverse proxy that passes its public name on is refused, which
is right: it would put an API without tokens on the network. `frame-ancestors 'none'` stops a page from laying its own
buttons over the dashboard's.

## Other users of the machine

Loopback is not private: on a shared workstation every user can dial it. That held for the nodes' own ports too, since a
cluster without credentials proved an empty secret.

| Option | Why not, or why |
|---|---|
| A token file that the client finds by itself | `curl`, the browser and any outside checker stop working out of the box |
| A Unix socket | No browser can open one |
| Look the peer up in `/proc/net/tcp` | It lists every socket of the machine for each question |
| **Ask `sock_diag` for that one socket's user** | One netlink round trip, only for commands and handshakes. Chosen |

The trap: a socket that its process has closed is still listed, as root's. A sender could write a command and close at once.
So a socket counts only while it has an inode. The lookup also falls back to a listener on that port, which the state rules out.
Viewing stays open to local users, as the data folder is under the usual umask, so that a Prometheus beside it needs no token.

## Workers that could steer

One secret made every holder a full member, and it lay on 400 shared batch nodes. Now there are three, each an HMAC of the one
above, so a higher rank knows the lower ones and a folder from before the change works as it is. A listener checks every message
of a lesser peer against a short list of what is allowed. Checking only the first would not do: a connection whose first request is
refused stays open for others.

The secret was not the only key to the motors. `node.key` opened etcd's peer port and could pose as the API, so the centre has a
certificate of its own, without the hutch's common name or any machine's name. Dropping client certificates across the link would
have been simpler, but the proof comes before TLS and is not bound to it.

## A centre that could add to the witness

The archive may send records back to the edge, the witness of the control store among them. So the centre's secret could add
entries from which a lost store takes its epochs and commands.

| Option | Why not, or why |
|---|---|
| The edge refuses witness batches from the centre | It cannot tell one that it lost from one that it never had, so it would refuse them all. Tried by keeping the archive from sending them: with the edge's disks lost, and the store's 10 s later, the store opened with none of its three epochs |
| The agent signs each entry, and checks them when it restores | Not built. Replacing a leaked secret would void the whole history, and the store would open empty. The ledger's records would need the same again. And the agent does not know a batch's id, so an old entry could be sent under the id of one to come |
| A signing key of its own for each experiment | Not built. It outlives a change of secret, but must be handed to every wiped node, and is lost with the hutch |
| **The edge node signs as it saves, and checks only what the archive sends** | Chosen. What lies in an edge log is trusted as before, so neither an upgrade nor a new secret voids it |

The signature covers the experiment, the batch's id, its author and its rows. It lies in the batch's details, which were empty, so the stored
format keeps its version. Batches from before, which have none, keep their ids and bytes: an edge node that starts with some saves
their digests in a signed batch, and the archive can then give back both.

That leaves batches whose two edge copies were lost before the upgrade. Nothing can tell them from forged ones. We weighed taking unsigned
batches for a while after a wipe, but that opens the same hole at every later wipe. So they are refused with an alarm, and a person can vouch for them once.

A broker or archive machine is still trusted with frames and outcomes. A worker is not.

## Options off loopback

A cookie would let the page use `EventSource` and plain `<img>` tags, but browsers attach cookies to other pages'
requests. A token in the URL ends up in histories and logs. We use a bearer header, and paid for it with some
twenty lines that read the stream through `fetch`. That reader was needed anyway, to see the `clock` field and keep-alives.

The API decides by the socket that it really bound, and not by how the address is spelt. There is no switch to turn TLS
or tokens off.

## What we found on the way

- uvicorn's httptools protocol has no limit on a request's head, in size or in time. We found that by reading it, and
  added both in a subclass.
- After a refusal uvicorn keeps reading the body, to reuse the connection. Refusals therefore close it.
- Our first size check looked at `Content-Length` only once a part of the body had come. It now answers from the head.
- One question from the dashboard ended the ledger's process, through a signature that had changed under it. A viewer's
  GET reaches the ledger, so a system test now asks every question about open, closed, transition and absent epochs, with
  the largest numbers allowed.

## What the client issues a command against

Moved from the manual, as it stood before release 0.5.0.

`steer` draws the command's id, names the previous command in `after`, and retries for `timeout_s` (10 s) under the same
id. However short that is, one whole try is made, which takes up to 8 s at an address that hangs. If the reply is still `unknown`, call `retry()`: a new command is rejected if the last one never arrived.
A command with the `id=` of an earlier one, from any process, is issued against that one's epoch, and so gets its reply.

| Command | Is issued against, unless you pass `epoch=` |
|---|---|
| A move, or a trial | The newest steady epoch that `current`, `watch`, `follow`, `wait_for_verdict` or a trial has returned to you. Only this client's own commands, and after them a restart of the detector, advance it. So it is rejected if somebody else has moved since you looked: call `current()` to look again |
| `confirm` | The request that this client made or returned to you, so it is rejected if another has taken its place |
| `stop`, `reindex`, `accept` | The newest epoch. That does not count as having seen it |

A client that has returned no result yet takes the present one. If another experiment has begun at the same address, the
client follows it, and a move is rejected until it has looked.

A stop needs no result and no ledger, goes to all addresses at once, and may come from another thread. It first withdraws
this client's undecided commands, and a trial that has not begun. The client never sends those again, even if the stop's reply is `unknown`; `retry()` then goes on
with the stop, and so does `wait_for_move`. Without `epoch=` or `id=`, it is sent again if it is rejected as outdated.
It also holds against other clients' moves and trials that are on their way. If the API has just held up a question for over 1 s,
a stop from that time holds against the next move too. So does any since the client's last move, if no API can count them. The move is then rejected, and can be sent anew.

There are about 20 events a second, all of the current epoch. A version is sent twice only when it turns stale. While
there is no news, a comment comes every 0.25 s. A process that has lost the control store ends its
streams once they are stale, so that viewers try another. A reader that falls behind skips results. While a trial runs, and in the epoch that it leaves,
`headline` is the trial's and has `of_trial`. `clock` is the server's
monotonic time of sending: its differences tell how long an event lay in buffers. The wait for the first event
counts in every later age, so open a stream again if it was slow to open. If you allow for the drift of clocks, add twice that allowance to each age, and open the stream again once it has reached 20 ms. The Python client and the dashboard do.

A request from a page of another origin is refused, a command must be `application/json`, and the dashboard cannot be
framed. The dashboard asks for a token and keeps it in that tab only. Each command is logged by the API process and the
agent, with the sender's address and the name in `by`. A token is shared, so that name is the sender's own claim.
