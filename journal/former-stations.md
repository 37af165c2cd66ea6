# When a process may stop talking to a station

## The problem

Addresses are in the cluster file, and the membership is in the log. Where the two differed, [the file won, and rounds were lost](bugs/refused-cluster-file-still-strikes.md).
A station can ask its log. A host, a feed or a gateway has none.

## The options

| option | verdict |
|---|---|
| Every process refuses a file that keeps fewer than two of its stations | After `promote` that is the right file, and a running host or second copy would never follow it. Nor does it help where one file lacks one station |
| Stations tell their peers the members | Exact, but it changes the wire, and a station on an empty folder would tell them of a membership that it has made up from the same bad file |
| Never drop a station | A removed station would keep its access, and every host would dial dead addresses for ever |
| **Take every file, and keep former stations while they may be needed** | Chosen |

A station keeps a former one while its log has it as a member. A peer without a log keeps it unless two stations that stay are connected, which could remove it,
or every listed station is connected and the former one is not, as after `promote`. Each then waits 30 s more, in which a removed station learns that it was removed.
Without that it would go on judging as a lone station. The 30 s were not tuned. A station [does not wait](bugs/station-relisted-as-a-copy-was-not-dialled.md) for one that is away and listed as a copy.

Every process also writes the addresses to `stations.json`, or its next start would make the bad file strike after all.

## What went wrong on the way

- Hanging up had been the only way in which a leader was ever removed, since none leaves itself out. A leader now gives way if the two other voters ask for a change that it would not make.
- The file of the station that was to go counted as one of the two that must agree. It was left out, its file then ceased to count, and it was taken in again, for ever.
  Only the files of voters that are to stay count now. That is also the whole check that a file keeps two voters.

## What it costs

- A removed station that still runs stays connected for 30 s. Revoking its key shuts it out as before.
- If such a peer has a wrong file, and reaches all of that file's stations but none of the true ones for 30 s, it drops the true ones until the file is mended.
