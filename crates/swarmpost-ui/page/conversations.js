// The list of conversations.

import { find, make, showAll } from "./dom.js";
import { nameOr, time } from "./format.js";

/** @import { Conversation } from "./api.js" */

/** The server stops counting here. */
const UNREAD_MAX = 100;

const list = find("ul", "conversations");
const search = find("input", "search");

/**
 * @param {(Conversation & {unsent: string | false})[]} conversations
 * @param {string} openKey
 */
export function showConversations(conversations, openKey) {
  const wanted = search.value.trim().toLowerCase();
  const matching = conversations.filter(({ name, address }) => (name ?? address)?.toLowerCase().includes(wanted));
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
function draw({ key, name, address, request, blocked, unread, urgent, last, group, open, unsent }) {
  const tags = [
    group && "group",
    blocked ? "blocked" : request && "request",
    urgent && "urgent",
    group?.questions.length && "held",
  ];
  const link = make(
    "a",
    { href: `#${key}`, ariaCurrent: String(open) },
    make(
      "span",
      { className: "name" },
      make("bdi", {}, nameOr(name, address)),
      ...tags.map((tag) => !!tag && make("span", { className: tag === "group" ? "tag" : "tag warning" }, tag)),
    ),
    make("span", { className: "when" }, last && time(last.written_at)),
    make(
      "span",
      { className: "preview" },
      !!unsent && !(open && unsent === "draft") && make("span", { className: "tag warning" }, unsent),
      make("bdi", {}, last ? last.text || (last.file?.name ?? "") : "No messages yet"),
    ),
    unread > 0 && make("span", { className: "unread", title: "Unread" }, unread < UNREAD_MAX ? `${unread}` : "99+"),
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
    links()[0]?.click();
  }
  if (!step) return;
  event.preventDefault();
  const stops = [search, ...links()];
  stops[stops.findIndex((stop) => stop === document.activeElement) + step]?.focus();
}

search.onkeydown = list.onkeydown = moveFocus;
