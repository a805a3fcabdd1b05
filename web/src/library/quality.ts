import type { VideoRendition } from "./api.js";
import type { Transfer } from "./viewing.js";

/** Assumed until the first transfer has been measured. It selects 720p. */
const INITIAL_BITS_PER_SECOND = 4_500_000;
const TRANSFER_WINDOW_SIZE = 3;
/** A transfer below both limits measures latency rather than throughput. */
const MIN_TRANSFER_BYTES = 50_000;
const LONG_TRANSFER_S = 1;
/** The shares of the throughput that a rendition may need to be selected, and to be kept. */
const SELECT_UTILIZATION = 0.7;
const KEEP_UTILIZATION = 0.9;
/** The buffer that must cover the start of a higher rendition's encoder. */
const AUTOMATIC_UPSWITCH_BUFFER_S = 10;
const MANUAL_UPSWITCH_BUFFER_S = 4;
const RESTRICTION_DURATION_MS = 60_000;

/** Selects the video rendition. Hold time is no input, so a slow swarm or encoder never starts another encoder. */
export class QualitySelector {
  /** A rendition id, or "auto". */
  quality = "auto";
  readonly #renditions: VideoRendition[];
  #transfers: Transfer[] = [];
  #restriction?: { renditions: VideoRendition[]; endsAtMs: number };

  /** `renditions` is ordered from the highest quality to the lowest. */
  constructor(renditions: VideoRendition[]) {
    this.#renditions = renditions;
  }

  /** A long transfer replaces the earlier ones, so a drop in bandwidth is detected before that transfer ends. */
  recordTransfer(transfer: Transfer): void {
    if (transfer.durationS >= LONG_TRANSFER_S) {
      this.#transfers = [transfer];
    } else if (transfer.byteCount >= MIN_TRANSFER_BYTES && !this.#transfers.includes(transfer)) {
      this.#transfers = [...this.#transfers, transfer].slice(-TRANSFER_WINDOW_SIZE);
    }
  }

  /** Limits the selection for a while to the renditions that an overloaded proxy offers, if it offers any. */
  restrictRenditions(availableIds: string[], nowMs: number): void {
    const renditions = this.#renditions.filter(({ id }) => availableIds.includes(id));
    if (renditions.length > 0) {
      this.#restriction = { renditions, endsAtMs: nowMs + RESTRICTION_DURATION_MS };
    }
  }

  /** `secondsToStall` is the time for which the buffer lasts: Infinity if playback does not consume it. */
  selectRendition(currentId: string | undefined, secondsToStall: number, nowMs: number): string {
    const allowed =
      this.#restriction && nowMs < this.#restriction.endsAtMs ? this.#restriction.renditions : this.#renditions;
    const manual = this.#renditions.find(({ id }) => id === this.quality);
    const throughput = this.#estimateBitsPerSecond();
    const limit = manual?.bits_per_second ?? SELECT_UTILIZATION * throughput;
    const best = allowed.find((rendition) => rendition.bits_per_second <= limit) ?? allowed[allowed.length - 1];
    const current = allowed.find(({ id }) => id === currentId);
    if (!current) {
      return best.id;
    }
    const shouldSwitch =
      best.bits_per_second > current.bits_per_second
        ? secondsToStall >= (manual ? MANUAL_UPSWITCH_BUFFER_S : AUTOMATIC_UPSWITCH_BUFFER_S)
        : manual !== undefined || current.bits_per_second > KEEP_UTILIZATION * throughput;
    return shouldSwitch ? best.id : current.id;
  }

  #estimateBitsPerSecond(): number {
    const sumField = (key: keyof Transfer): number => this.#transfers.reduce((sum, transfer) => sum + transfer[key], 0);
    return this.#transfers.length > 0 ? (8 * sumField("byteCount")) / sumField("durationS") : INITIAL_BITS_PER_SECOND;
  }
}
