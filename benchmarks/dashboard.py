"""How smooth the dashboard is on a large site: python -m benchmarks.dashboard [--spans 10] [--seed 0].

A real Chromium, drawing without a GPU, follows an in-memory station. The pointer sweeps the elevation in
every frame while rounds arrive twice a second, 60 times their real rate.
"""

import argparse
import tempfile
import time
from pathlib import Path

import numpy as np

from harness.web.browser import chromium
from harness.web.fake import served
from oddspan.log.decision import members, ranges
from oddspan.site.load import load_site

ROUNDS = 20
SWEEP = """() => {
  const frame = document.getElementById("elevation");
  const box = frame.getBoundingClientRect();
  const gaps = (window.gaps = []);
  let last;
  const step = (now) => {
    if (last) gaps.push(now - last);
    last = now;
    const clientX = box.left + ((gaps.length * 7) % box.width);
    frame.dispatchEvent(new PointerEvent("pointermove", { clientX, clientY: box.top + box.height * 0.65 }));
    requestAnimationFrame(step);
  };
  requestAnimationFrame(step);
}"""


def wait_for_round(page, number):
    page.locator("#summary").get_by_text(f"Round {number}", exact=True).wait_for()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--spans", type=int, default=10)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--scale", type=int, default=1, help="device pixels to a CSS pixel")
    parser.add_argument("--screenshot", type=Path)
    args = parser.parse_args()
    rng = np.random.default_rng(args.seed)

    with tempfile.TemporaryDirectory() as name, chromium() as browser:
        folder = Path(name)
        query = "resolution = 0.1\nk = 10\nthreshold = 20\n"
        bridge = f"[bridge]\nspans = {args.spans}\nseed = {args.seed}\n"
        (folder / "site.toml").write_text(f"[channels.strain]\n{query}[channels.vibration]\n{query}{bridge}")
        site = load_site(folder)

        def some(count):
            return rng.choice(site.sensors, count, replace=False).tolist()

        cases = {
            "40 outliers, 6 unreached": (40, ranges(some(6))),
            "40 outliers, half the site unreached": (40, [(site.sensors // 2, site.sensors)]),
            "1,000 outliers, 6,000 scattered unreached": (1000, ranges(some(6000))),
        }
        print(f"{site.sensors:,} sensors")
        for index, (title, (flagged, unreached)) in enumerate(cases.items()):
            gone = set(members(unreached))
            outliers = [sensor for sensor in some(site.sensors) if sensor not in gone][:flagged]
            with served(site, folder / str(index)) as cluster:
                cluster.save(outliers=outliers, unreached=unreached, times=3)
                page = browser.new_page(
                    viewport={"width": 1440, "height": 900}, device_scale_factor=args.scale
                )
                page.goto(cluster.urls[0])
                wait_for_round(page, 2)
                loaded_ms = page.evaluate("performance.now()")
                page.evaluate(SWEEP)
                for _ in range(ROUNDS):
                    cluster.save(outliers=outliers, unreached=unreached)
                    time.sleep(0.5)
                gaps = np.array(page.evaluate("window.gaps"))
                wait_for_round(page, ROUNDS + 2)
                if args.screenshot:
                    page.screenshot(path=args.screenshot.with_stem(f"{args.screenshot.stem}-{index}"))
                page.close()
            print(
                f"{title}: first round shown after {loaded_ms:.0f} ms; {1000 / gaps.mean():.1f} frames/s, "
                f"p99 frame {np.percentile(gaps, 99):.0f} ms, worst {gaps.max():.0f} ms"
            )


if __name__ == "__main__":
    main()
