# N1833: mail that was read by `history`, or as a caption, never disappeared

Status: fixed

- **Found by:** the testers of devices and of connectors (both models), apart.
- **How it showed:** After `sync` and `history`, or a `fetch` that printed a held file's caption, the message stayed.
- **Cause:** Only read marks, and printing a whole message, started a timer.
- **Fix:** Both start it now, if all of the text was shown and its file is not on its way.
- **Test:** `history_and_a_held_files_caption_start_a_timer_too`.
- **Cost, and what is left:** A held file that is not saved in time goes with its caption. `search` shows only an excerpt, and starts nothing. The copy that `save` writes stays, and it now says so.
