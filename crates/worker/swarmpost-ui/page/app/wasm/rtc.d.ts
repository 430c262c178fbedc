// The page's part of `swarmpost-carriers`. The build copies it here.

export function serveRtc(port: MessagePort): () => void;
