# The page in seven languages

**Problem.** A tester (a model) with an Arabic, French or Swahili browser got English, even for "I need help". The page had about 480 texts in markup and scripts, and showed about 300 sentences of the core. The first load was already over its target, and the native program must build without Node.js.

## The format

| Option | Cost to a worker | Why or why not |
|---|---|---|
| Fluent | A runtime library, and an English catalogue too | The library would have to be copied into the page, and 780 texts would need invented keys |
| i18next's JSON | None, if its library is left out | Simplest to build. But it has no place for a reviewer's comments or marks, and we would be reading its conventions ourselves |
| **gettext, compiled by `polib`** | Up to 22 kB by Brotli for one language, and none for English | Chosen. Translators' editors open it, and the code keeps its English, so tests and searches still find the words |

Only the chosen one was built. The page does not evaluate `Plural-Forms`. It asks `Intl.PluralRules`, whose categories come in gettext's order for all six languages. Browsers have no rules for Creole, and French stands in.

Markup needs no marks: one walk over the text nodes translates it, before anything of a user's is on the page.

## The core's sentences

The core's errors are English strings, and some are stored: a group's log, and why a message was not sent.

- **A code and arguments for each** would be cleaner. It would change over 150 error variants and their JSON, and would still leave the stored ones in English.
- **Matching the sentences on the page** was chosen. `core-sentences.js` lists them, with names in braces. The same list drops advice to run a command.

Its weakness is that rewording a sentence in Rust unties it. So one test checks that each error type is in the list, and another that each listed sentence is still in the source. Sentences built with `format!` are not found by the first test, and a new one shows in English.

## What went wrong

- Loading the catalogue makes most modules wait. `navigation.js` did not, so it would have read the invite in the address bar as a conversation. It now imports the shell.
- Choosing a language on the first screen reloads the page, and the invite has left the address bar by then. It is put back for that reload.
- The globe was an emoji, which the screenshots showed as an empty box. It is a drawing now.
- Events such as "you added Amina" cannot be put together in French or Ukrainian, since the verb depends on who acts. Those languages use a form with no verb.
- [Three names of requests were translated](../../bugs/N4440-translated-request-names.md).

## The translations

A model wrote them, and no speaker has read them. They avoid the product's own terms: a swarm is "the servers", an order is an instruction, and a roll call is a safety check where the plain word would mean a school's. Swahili and Creole are the likeliest to be wrong.

The 24 words stay English, since BIP 39 has no list for Arabic, Swahili, Ukrainian or Creole. Staff are only reminded of them, because a registrar can replace a lost address.
