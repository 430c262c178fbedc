// What `swarmpost-web` exports. Its build makes the module.

export default function load(): Promise<unknown>;

export class Files {
  static find(freeBytes: (needed: number) => number): Promise<Files>;
  static phrase(ticket: Uint8Array): string;
  account(): unknown;
  unlock(passphrase?: string): Uint8Array;
  found(founding: object, passphrase?: string): Promise<Uint8Array>;
  set_passphrase(ticket: Uint8Array, passphrase?: string): void;
  note_phrase_written(): void;
}

export class Device {
  constructor(files: Files, ticket: Uint8Array, rtcPort: MessagePort, lastGuard: object, wake: () => void);
  static waiting(invite: string, seed: Uint8Array, rtcPort: MessagePort, wake: () => void): Device;
  call(call: object): any;
  revision(): number;
  hurry(): void;
  step(): number | undefined;
  close(): void;
  begin_preparing(): Uint8Array | undefined;
  pass_files(): void;
  end_preparing(outcome: Uint8Array): void;
  fail_preparing(why: string): void;
  withdraw(): void;
  next_trial(): number | undefined;
  begin_trial(row: number): Uint8Array;
  end_trial(row: number, unpacks?: boolean): void;
  file(row: number): Uint8Array | undefined;
  packed_file(row: number): Uint8Array;
  note_unpacking_failed(row: number): void;
}
