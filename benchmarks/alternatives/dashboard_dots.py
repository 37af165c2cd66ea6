"""Ways to draw 60,000 sensors in a browser: python -m benchmarks.alternatives.dashboard_dots.

Each is timed until the frame after the one that shows it, so rasterising counts. "nothing" only waits.
"""

from statistics import median

from harness.web.browser import chromium

TRIAL = """async (way) => {
  const [count, width, height] = [60000, 1400, 230];
  const xs = Float32Array.from({ length: count }, () => Math.random() * (width - 1));
  const ys = Float32Array.from({ length: count }, () => Math.random() * (height - 1));
  const canvas = Object.assign(document.createElement("canvas"), { width, height });
  const pen = canvas.getContext("2d");
  pen.fillStyle = "#a3abb399";
  document.body.replaceChildren(canvas);
  const ways = {
    nothing() {},
    pixels() {
      const image = new ImageData(width, height);
      const pixels = image.data;
      for (let dot = 0; dot < count; dot++) {
        const at = (Math.round(ys[dot]) * width + Math.round(xs[dot])) * 4;
        pixels[at] = pixels[at + 1] = pixels[at + 2] = 170;
        pixels[at + 3] += (255 - pixels[at + 3]) * 0.6;
      }
      pen.putImageData(image, 0, 0);
    },
    fillRect: () => xs.forEach((x, dot) => pen.fillRect(x, ys[dot], 1, 1)),
    arc: () => xs.forEach((x, dot) => (pen.beginPath(), pen.arc(x, ys[dot], 1, 0, 7), pen.fill())),
    svg() {
      const make = (tag, attributes) => {
        const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
        for (const name in attributes) element.setAttribute(name, attributes[name]);
        return element;
      };
      const picture = make("svg", { width, height });
      xs.forEach((cx, dot) => picture.append(make("circle", { cx, cy: ys[dot], r: 1 })));
      document.body.replaceChildren(picture);
    },
  };
  const frame = () => new Promise(requestAnimationFrame);
  for (let settle = 0; settle < 10; settle++) await frame();
  const start = performance.now();
  ways[way]();
  await frame();
  await frame();
  return performance.now() - start;
}"""

if __name__ == "__main__":
    with chromium() as browser:
        page = browser.new_page(viewport={"width": 1440, "height": 900})
        for way in "nothing", "pixels", "fillRect", "arc", "svg":
            print(f"{way}: {median(page.evaluate(TRIAL, way) for _ in range(9)):.0f} ms")
