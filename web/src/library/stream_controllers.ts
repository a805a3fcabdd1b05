import Hls, { AudioStreamController, SubtitleStreamController } from "hls.js";
import type { BaseStreamController, HlsConfig, Level, MediaFragment } from "hls.js";

export interface SegmentRequest {
  /** The segment that hls.js would load. */
  proposedIndex: number;
  /** The end of the track's buffered range at the playhead, or the playhead. */
  bufferedEndS: number;
}

export interface SegmentSelector {
  /** Returns the segment of an audio or subtitle track to load. */
  selectTrackIndex: (request: SegmentRequest) => number;
  /** Returns undefined to load no video now. */
  selectVideoIndex: (request: SegmentRequest) => number | undefined;
  /** Called when hls.js has dropped a segment because it could not be decoded after the previous one. */
  onVideoDropped: () => void;
  getSegmentStartS: (index: number) => number;
}

// eslint-disable-next-line @typescript-eslint/no-explicit-any -- TypeScript requires this signature of a mixin's base.
type ControllerClass = new (...parameters: any[]) => BaseStreamController;

function overrideSelection<Base extends ControllerClass>(
  base: Base,
  selectIndex: (request: SegmentRequest) => number | undefined,
  video?: Pick<SegmentSelector, "onVideoDropped" | "getSegmentStartS">,
): Base {
  return class extends base {
    #loadedLevel?: number;

    /** hls.js 1.7 keeps an audio segment that waits for the first video segment, and then never finishes the next. */
    override stopLoad(): void {
      super.stopLoad();
      this.resetLoadingState();
    }

    protected override loadFragment(proposed: MediaFragment, level: Level, targetBufferTime: number): void {
      if (this.backtrackFragment) {
        this.backtrackFragment = undefined;
        this.couldBacktrack = false;
        video?.onVideoDropped();
      }
      const index = selectIndex({ proposedIndex: proposed.sn, bufferedEndS: targetBufferTime });
      const fragment = index === undefined ? undefined : level.details?.fragments.at(index);
      if (fragment) {
        if (fragment.sn < proposed.sn) {
          // hls.js does not load a segment again that it has buffered once.
          this.fragmentTracker.removeFragment(fragment);
        }
        if (video) {
          this.#keepTimestamps(fragment, video.getSegmentStartS(fragment.sn));
        }
        // When the init segment of another rendition arrives, hls.js 1.7 aborts this request and does not repeat it.
        this.initFragmentLoader.abort();
        super.loadFragment(fragment, level, targetBufferTime);
      }
    }

    /**
     * The segments' timestamps are the film's, so hls.js must derive an offset of 0. It derives one from a segment's
     * first decode time and its start, which agree only at a seek point. After a change of timescale it would do so at
     * the first segment where they differ, so it is made to do so at once.
     */
    #keepTimestamps(fragment: MediaFragment, startS: number): void {
      fragment.setStart(startS);
      if (fragment.level !== this.#loadedLevel) {
        this.#loadedLevel = fragment.level;
        this.initPTS = [];
      }
    }
  };
}

/**
 * Returns hls.js controllers that load the segments which `selector` names. Unmodified, they request the segment before
 * the playhead near a boundary, which no run covers, and find a keyframe only by loading backward one segment at a time.
 */
export function createStreamControllers(selector: SegmentSelector): Partial<HlsConfig> {
  const { selectTrackIndex, selectVideoIndex } = selector;
  return {
    streamController: overrideSelection(Hls.DefaultConfig.streamController, selectVideoIndex, selector),
    audioStreamController: overrideSelection(AudioStreamController, selectTrackIndex),
    subtitleStreamController: overrideSelection(SubtitleStreamController, selectTrackIndex),
  };
}
