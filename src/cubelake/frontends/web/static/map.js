// A world map in plain longitude and latitude, where a straight edge is the edge that the lake cuts.

import { freshContext, keepDrawn, themed } from "./dom.js";

const MOST_SCALE = 400; // pixels a degree
const DRAG_FROM = 4; // pixels

async function loadLand() {
  const { units, rings } = await (await fetch("static/land.json")).json();
  const path = new Path2D();
  for (const steps of rings) {
    for (let n = 0, x = 0, y = 0; n < steps.length; n += 2) {
      x += steps[n];
      y += steps[n + 1];
      path[n ? "lineTo" : "moveTo"](x / units, y / units);
    }
    path.closePath();
  }
  return path;
}

export class WorldMap {
  #canvas;
  #land = new Path2D();
  #view = { x: 10, y: 22, scale: 0 };
  #marks = { lines: [], points: [], closed: true };
  #pending = false;

  /** `onClick` gets [longitude, latitude]. */
  constructor(canvas, onClick) {
    this.#canvas = canvas;
    keepDrawn(canvas, () => this.#redraw());
    loadLand().then((land) => {
      this.#land = land;
      this.#redraw();
    });
    this.#listen(onClick);
  }

  /** `lines` are lists of [longitude, latitude], filled as rings if `closed`. */
  mark(marks) {
    this.#marks = { lines: [], points: [], closed: true, ...marks };
    this.#redraw();
  }

  frame(points) {
    const [west, east, south, north] = points.reduce(
      ([w, e, s, n], [x, y]) => [Math.min(w, x), Math.max(e, x), Math.min(s, y), Math.max(n, y)],
      [Infinity, -Infinity, Infinity, -Infinity],
    );
    const { clientWidth, clientHeight } = this.#canvas;
    const scale = Math.min(clientWidth / (east - west + 8), clientHeight / (north - south + 8)) * 0.62;
    this.#view = { x: (west + east) / 2, y: (south + north) / 2, scale: Math.min(scale, 24) };
    this.#redraw();
  }

  zoom(factor, [x, y] = [this.#view.x, this.#view.y]) {
    const view = this.#view;
    const scale = Math.min(MOST_SCALE, Math.max(this.#leastScale(), view.scale * factor));
    const kept = view.scale / scale;
    this.#view = { x: x + (view.x - x) * kept, y: y + (view.y - y) * kept, scale };
    this.#redraw();
  }

  pixelsBetween([x, y], [otherX, otherY]) {
    return Math.hypot(x - otherX, y - otherY) * this.#view.scale;
  }

  #leastScale() {
    return Math.max(this.#canvas.clientWidth / 360, this.#canvas.clientHeight / 180);
  }

  #placeOf({ offsetX, offsetY }) {
    const { x, y, scale } = this.#view;
    const { clientWidth, clientHeight } = this.#canvas;
    return [x + (offsetX - clientWidth / 2) / scale, y - (offsetY - clientHeight / 2) / scale];
  }

  #listen(onClick) {
    const canvas = this.#canvas;
    let press = null;
    canvas.addEventListener("pointerdown", (event) => {
      if (event.button) return;
      canvas.setPointerCapture(event.pointerId);
      press = { at: [event.clientX, event.clientY], view: { ...this.#view }, dragged: false };
    });
    canvas.addEventListener("pointermove", (event) => {
      if (!press) return;
      const [right, down] = [event.clientX - press.at[0], event.clientY - press.at[1]];
      press.dragged ||= Math.hypot(right, down) > DRAG_FROM;
      if (!press.dragged) return;
      const { x, y, scale } = press.view;
      this.#view = { x: x - right / scale, y: y + down / scale, scale };
      this.#redraw();
    });
    canvas.addEventListener("pointerup", (event) => {
      if (press && !press.dragged) onClick(this.#placeOf(event));
      press = null;
    });
    canvas.addEventListener("pointercancel", () => (press = null));
    canvas.addEventListener("wheel", (event) => {
      event.preventDefault();
      this.zoom(Math.exp(-event.deltaY / 400), this.#placeOf(event));
    }, { passive: false });
  }

  #redraw() {
    if (this.#pending) return;
    this.#pending = true;
    requestAnimationFrame(() => {
      this.#pending = false;
      if (this.#canvas.clientWidth) this.#draw();
    });
  }

  #draw() {
    const { context, width, height } = freshContext(this.#canvas);
    const view = this.#view;
    view.scale = Math.max(view.scale, this.#leastScale());
    const reach = 90 - height / 2 / view.scale;
    view.y = Math.max(-reach, Math.min(reach, view.y));
    context.fillStyle = themed("sea");
    context.fillRect(0, 0, width, height);
    context.transform(view.scale, 0, 0, -view.scale, width / 2 - view.x * view.scale, height / 2 + view.y * view.scale);
    const turn = Math.round(view.x / 360);
    const turns = [-1, 0, 1].map((n) => (turn + n) * 360);
    for (const layer of [this.#drawLand, this.#drawMarks]) {
      for (const shift of turns) {
        context.save();
        context.translate(shift, 0);
        layer.call(this, context, 1 / view.scale);
        context.restore();
      }
    }
  }

  #drawLand(context, pixel) {
    Object.assign(context, { fillStyle: themed("land"), strokeStyle: themed("coast"), lineWidth: 0.8 * pixel });
    context.fill(this.#land, "evenodd");
    context.stroke(this.#land);
    const spacing = [2, 5, 10, 30].find((degrees) => degrees > 70 * pixel) ?? 30;
    context.fillStyle = themed("graticule");
    for (let x = -180; x < 180; x += spacing) context.fillRect(x, -90, pixel, 180);
    for (let y = -90; y < 90; y += spacing) context.fillRect(-180, y, 360, pixel);
  }

  #drawMarks(context, pixel) {
    const { lines, points, closed } = this.#marks;
    Object.assign(context, { fillStyle: themed("mark"), strokeStyle: themed("mark"), lineWidth: 2 * pixel });
    context.beginPath();
    for (const line of lines) {
      line.forEach(([x, y], n) => context[n ? "lineTo" : "moveTo"](x, y));
      if (closed) context.closePath();
    }
    context.stroke();
    context.globalAlpha = closed ? 0.2 : 0;
    context.fill("evenodd");
    Object.assign(context, { globalAlpha: 1, strokeStyle: "#fff" });
    for (const [x, y] of points) {
      context.beginPath();
      context.arc(x, y, 6 * pixel, 0, 2 * Math.PI);
      context.fill();
      context.stroke();
    }
  }
}
