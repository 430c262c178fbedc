# The courier on a phone

**The problem.** The courier's commands need a laptop, and most workers have only the web app. A phone has no folder that a page may append to, ends a page without warning, and passes on only some types of file.

## Where the driver's files live

| Option | |
|---|---|
| In memory, saved at the end | A reload loses the trip. Each route works once, and a file has about eight, so trips cannot be repeated freely |
| A folder that the driver picks | Only Chromium has that. It was not tried |
| The origin's private files | Outside a worker, appending copies the whole file, by the specification. It was not tried |
| The Cache API | The service worker deletes every cache that is older than its own |
| The sealed store | 50 answers are 420 MB, in a database that is read at each start |
| **IndexedDB, one record for each piece** | **Used.** A piece and the file's new length are one transaction |

A trip always starts from what is stored, as `courier carry` starts from its folder. So a reload, a full disk, **Stop** and a core that has started again are all one case.
A core that starts again between two loads would take the later files for the first ones. The page sees that by their number, and starts again.

**What it costs.** Pieces that the core has and the page has not yet stored are asked for again. On loopback, one reload made a trip of 16.8 MB take 31.1, since the core had finished before the page was back. On a slow link it is what comes during the reload. But under `swarmpost ui`, a tab that is closed leaves the core fetching up to 32 MB for nobody. Draining the old trip first would save that, and was not built.

That page also gets a new port at each start, and with it an empty IndexedDB. The manual sends such drivers to the command.

## What the driver does

Adding files does not start the trip. A read brings what waits at that moment, so a stray minute of signal on the road would bring older mail and spend routes. Files are checked when they are added, in camp, where a worker can still pack again.

## Names

- A packed file ends in `.txt`, and is shared as plain text. Chromium's Web Share and Android's Bluetooth both have lists of allowed types, as recalled. **No phone was at hand, so sharing is untried.**
- **A wrong guess:** that a download keeps its name. The first browser test saved the answer to `2` as `2.txt`, since Chromium guesses a type for a blob that has none.
- A browser also renames a download whose name is taken. So a worker may pick every file, and the page passes over other people's.

## Bytes through `swarmpost ui`

A request is JSON, and each number in an array becomes a 32-byte value. An 8 MiB file would take 268 MB, so requests with files go as forms. Answers stay JSON, since the program keeps those as bytes.

## The screen

At first the driver's part was below the worker's. At 360 by 700 its progress and files were then off the screen. Now opening either part closes the other.

The dialog's code is imported when it is asked for. That saves time at the start and no bytes, since the app must hold it before the network goes. [The first load](web-app-size.md#paying-for-the-courier) says how it was paid for.
