# N1896: a slow host held every text behind a file

Status: fixed

**Found by** the tester of the web app (a model).

**How it showed.** The host took the request for the codecs, and did not answer. A file, and an urgent text after it, were still "Preparing" a minute later.

**Cause.** Only a download that failed set the file aside. One that hung was awaited with no limit.

**Fix.** A file waits 15 s for the download, and is then set aside like any other that lacks the codecs. The download goes on. Codecs that are already kept are awaited however long a slow phone takes to compile them.

**Cost.** On a first visit over a thin link, a file that would have gone by itself after some minutes now waits for **Edit**.

**Tests.** "texts pass a file while the host holds back the codecs" in `browser/app-mishaps.test.js`.
