// What `swarmpost-web-codecs` exports. Its build makes the module.

export default function load(): Promise<unknown>;
export function link_slow_codecs(): void;
export function prepare(job: Uint8Array): Uint8Array;
export function unpack(packed: Uint8Array): Uint8Array | undefined;
export function unpack_sketch(packed: Uint8Array): Uint8Array | undefined;
