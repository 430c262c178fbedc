// The slow codecs' thread. It has no key and no store, and may die.

import { answer } from "./calls.js";
import load, { link_slow_codecs, prepare, unpack, unpack_sketch } from "./wasm/codecs.js";

answer({ link: link_slow_codecs, prepare, unpack, unpack_sketch, ready() {} }, load());
