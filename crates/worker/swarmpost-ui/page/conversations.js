// The list of conversations.

import { postWords } from "./core-words.js";
import { find, make, showAll } from "./dom.js";
import { because, nameOr, time } from "./format.js";
import { digits, t } from "./language.js";
import { briefly } from "./quotes.js";

/** @import { Conversation } from "./api.js" */

/** The server stops counting here. */
const UNREAD_MAX = 100;

/** @type {Record<string, string>} */
const UNSENT = { unsent: t("not sent"), preparing: t("preparing"), draft: t("draft") };

const list = find("ul", "conversations");
const search = find("input", "search");

/** Whether the search is the whole name of the first conversation. */
let isNamed = false;

/** @param {string} name */
function plain(name) {
  return name.normalize("NFKC").toLowerCase().trim().replace(/\s+/g, " ");
}

/** Without accents, or Arabic's vowels and hamzas. */
const bare = (/** @type {string} */ name) =>
  plain(name)
    .normalize("NFD")
    .replace(/[\u0300-\u036f\u064b-\u065f]/g, "");

/**
 * @param {(Conversation & {unsent: string | false})[]} conversations
 * @param {string} openKey
 */
export function showConversations(conversations, openKey) {
  const wanted = plain(search.value);
  const matching = conversations.filter(({ name, address, revoked }) =>
    bare(`${name ?? address ?? ""} ${revoked ?? ""}`).includes(bare(wanted)),
  );
  // Names that differ only so are one name, so there is at most one.
  const named = matching.find(({ name }) => plain(name ?? "") === wanted && wanted);
  matching.sort((one, other) => Number(other === named) - Number(one === named));
  isNamed = !!named;
  const focused = list.querySelector("a:focus")?.getAttribute("href");
  showAll(
    list,
    matching.map((conversation) => ({ ...conversation, open: conversation.key === openKey })),
    draw,
  );
  if (focused)
    links()
      .find((link) => link.hash === focused)
      ?.focus();
}

/** @param {Conversation & {open: boolean, unsent: string | false}} conversation */
function draw({ key, name, address, request, blocked, revoked, unread, urgent, last, group, open, unsent }) {
  const tags = [
    blocked ? t("blocked") : revoked ? because(t("revoked"), revoked) : request && t("request"),
    urgent && t("urgent"),
    last?.state === "refused" && t("refused"),
    last?.state === "failed" && unsent !== "unsent" && UNSENT.unsent,
    group?.questions.length && t("held"),
    group?.asks_your_word && t("waits for you"),
  ];
  const link = make(
    "a",
    { href: `#${key}`, ariaCurrent: String(open) },
    make(
      "span",
      { className: "name" },
      make("bdi", {}, nameOr(name, address)),
      !!group && make("span", { className: "tag" }, t("group")),
      ...tags.map((tag) => !!tag && make("span", { className: "tag warning" }, tag)),
    ),
    make("span", { className: "when" }, last && time(last.written_at)),
    make(
      "span",
      { className: "preview" },
      !!unsent && !(open && unsent === "draft") && make("span", { className: "tag warning" }, UNSENT[unsent]),
      make(
        "bdi",
        {},
        last
          ? briefly({ ...last, text: group ? postWords(last.text) : last.text }, last.file?.name)
          : t("No messages yet"),
      ),
    ),
    unread > 0 &&
      make(
        "span",
        { className: "unread", title: t("Unread") },
        unread < UNREAD_MAX ? digits(unread) : `${digits(UNREAD_MAX - 1)}+`,
      ),
  );
  return make("li", {}, link);
}

function links() {
  return [...list.querySelectorAll("a")];
}

/** @param {KeyboardEvent} event */
function moveFocus(event) {
  const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
  if (event.key === "Enter" && event.target === search) {
    event.preventDefault();
    // What is typed next goes to whoever is opened, so part of a name opens nobody.
    if (isNamed) links()[0].click();
  }
  if (!step) return;
  event.preventDefault();
  const stops = [search, ...links()];
  stops[stops.findIndex((stop) => stop === document.activeElement) + step]?.focus();
}

search.onkeydown = list.onkeydown = moveFocus;
// A search that stayed on would hide everybody else's new mail.
list.addEventListener("click", (event) => {
  if (event.target instanceof Element && event.target.closest("a")) search.value = "";
});
