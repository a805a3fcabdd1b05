/** An MP4 file with one black H.264 frame of 64x64 pixels. */
const PROBE_FILE_BASE64 = [
  "AAAAIGZ0eXBpc29tAAACAGlzb21pc28yYXZjMW1wNDEAAALrbW9vdgAAAGxtdmhkAAAAAAAAAAAAAAAAAAAD6AAAA+gAAQAAAQAAAAAAAAAAAA",
  "AAAAEAAAAAAAAAAAAAAAAAAAABAAAAAAAAAAAAAAAAAABAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAgAAAjp0cmFrAAAAXHRraGQA",
  "AAADAAAAAAAAAAAAAAABAAAAAAAAA+gAAAAAAAAAAAAAAAAAAAAAAAEAAAAAAAAAAAAAAAAAAAABAAAAAAAAAAAAAAAAAABAAAAAAEAAAABAAA",
  "AAAAAkZWR0cwAAABxlbHN0AAAAAAAAAAEAAAPoAAAAAAABAAAAAAGybWRpYQAAACBtZGhkAAAAAAAAAAAAAAAAAABAAAAAQABVxAAAAAAALWhk",
  "bHIAAAAAAAAAAHZpZGUAAAAAAAAAAAAAAABWaWRlb0hhbmRsZXIAAAABXW1pbmYAAAAUdm1oZAAAAAEAAAAAAAAAAAAAACRkaW5mAAAAHGRyZW",
  "YAAAAAAAAAAQAAAAx1cmwgAAAAAQAAAR1zdGJsAAAAuXN0c2QAAAAAAAAAAQAAAKlhdmMxAAAAAAAAAAEAAAAAAAAAAAAAAAAAAAAAAEAAQABI",
  "AAAASAAAAAAAAAABDExhdmMgbGlieDI2NAAAAAAAAAAAAAAAAAAAAAAAAAAAGP//AAAAL2F2Y0MBQsAK/+EAF2dCwArZBCbARAAAAwAEAAADAA",
  "g8SJkgAQAFaMuDyyAAAAAQcGFzcAAAAAEAAAABAAAAFGJ0cnQAAAAAAAAA8AAAAPAAAAAYc3R0cwAAAAAAAAABAAAAAQAAQAAAAAAcc3RzYwAA",
  "AAAAAAABAAAAAQAAAAEAAAABAAAAFHN0c3oAAAAAAAAAHgAAAAEAAAAUc3RjbwAAAAAAAAABAAADGwAAAD11ZHRhAAAANW1ldGEAAAAAAAAAIW",
  "hkbHIAAAAAAAAAAG1kaXJhcHBsAAAAAAAAAAAAAAAACGlsc3QAAAAIZnJlZQAAACZtZGF0AAAAGmWIhAV///8PRQABQt8nJyddddddddddddeA",
].join("");

/**
 * Measures how long the browser takes to decode one frame in a new video element. A decoder that has failed does not
 * delay that, but one that lacks CPU time does, and would delay a restart of playback just as much.
 */
export class DecoderProbe {
  readonly #video = document.createElement("video");
  readonly #url: string;
  readonly #startMs = performance.now();
  #endMs?: number;

  constructor() {
    const bytes = Uint8Array.from(atob(PROBE_FILE_BASE64), (character) => character.charCodeAt(0));
    this.#url = URL.createObjectURL(new Blob([bytes], { type: "video/mp4" }));
    for (const name of ["loadeddata", "error"]) {
      this.#video.addEventListener(name, () => this.stop());
    }
    Object.assign(this.#video, { muted: true, preload: "auto", src: this.#url });
  }

  /** It grows until the frame has been decoded or has failed. */
  getDurationMs(): number {
    return (this.#endMs ?? performance.now()) - this.#startMs;
  }

  stop(): void {
    this.#endMs ??= performance.now();
    URL.revokeObjectURL(this.#url);
    this.#video.removeAttribute("src");
    this.#video.load();
  }
}
