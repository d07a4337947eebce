"""Drives the web page in a real Chromium, as a user would."""

import contextlib
import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

from tests.lake import eventually

BROWSERS = ("chromium", "chromium-browser", "google-chrome")
QUIET = ["--disable-background-networking", "--disable-component-update", "--disable-quic"]
DESKTOP = {"viewport": {"width": 1400, "height": 900}}
PHONE = {"viewport": {"width": 390, "height": 720}, "has_touch": True, "is_mobile": True}
expect.set_options(timeout=60_000)


@pytest.fixture(scope="module")
def browser():
    found = next(filter(None, map(shutil.which, BROWSERS)), None)
    assert found, "no Chromium on PATH: run scripts/install-chromium"
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=found, args=QUIET)


@contextlib.contextmanager
def visiting(browser, url, device=DESKTOP, provider=None):
    """Fails on any script error, breach of the page's policy, or call to another host."""
    faults, host = [], url.partition("/#")[0]

    def is_known(address):
        return host in address or (provider and address.startswith(provider))

    with browser.new_context(**device) as context:
        context.grant_permissions(["clipboard-read", "clipboard-write"])
        page = context.new_page()
        page.on("pageerror", faults.append)
        page.on("dialog", faults.append)
        page.on("console", lambda said: "Policy" in said.text and faults.append(said.text))
        page.on("request", lambda call: is_known(call.url) or faults.append(call.url))
        page.goto(url)
        yield page
    assert not faults


def in_module(page, name, expression):
    return page.evaluate(f"import('/static/{name}.js').then(async (it) => {expression})")


def sign_in(page, token):
    page.get_by_label("Token").fill(token)
    page.get_by_role("button", name="Sign in").click()


def card(page, *words):
    found = page.locator("#simulations li")
    for word in words:
        found = found.filter(has_text=word)
    return found


def choose_only(page, *words):
    box = card(page, *words).get_by_role("checkbox")
    box.check()
    name = box.get_attribute("name")
    for other in page.locator("#simulations :checked").evaluate_all("all => all.map(x => x.name)"):
        if other != name and (ticked := page.locator(f'input[name="{other}"]')).is_checked():
            ticked.uncheck()
    chosen = "it.current().chosen.map((each) => each.name)"
    eventually(lambda: in_module(page, "catalog", chosen) == [name])  # Titles are not unique.
    title = card(page, *words).locator(".name").evaluate("name => name.childNodes[1].data")
    expect(page.locator("#ticked")).to_have_text(title)


def type_place(page, text="48.86, 2.35"):
    page.get_by_label("Place:").fill(text)
    page.keyboard.press("Enter")


def drop(page, name, text):
    transfer = page.evaluate_handle(
        "([name, text]) => { const t = new DataTransfer(); t.items.add(new File([text], name));"
        " return t; }",
        [name, text],
    )
    page.dispatch_event("#map", "drop", {"dataTransfer": transfer})


def settled(page):
    expect(page.locator("#answer")).to_have_attribute("aria-busy", "false")


def plotted(page):
    """By curve, the time and value of each point, as the keyboard reads them out."""
    settled(page)
    expect(page.locator("#chart canvas")).to_be_visible()
    curves, before = {}, None
    page.locator("#chart").press("Home")
    while (readout := page.locator("#readout").inner_text()) != before:
        when, before = page.locator("#when").text_content(), readout
        for entry in page.locator("#legend li").all_text_contents():
            label, read, value = entry.replace("\xa0", " ").rpartition(": ")
            if read:
                curves.setdefault(label, {})[when] = value
        page.keyboard.press("ArrowRight")
    return curves


def values(page):
    return [value for curve in plotted(page).values() for value in curve.values()]


def request_of(page):
    """The request whose answer is plotted."""
    settled(page)
    return in_module(page, "plot", "it.shown.query.request")


def download(page, label):
    with page.expect_download() as started:
        page.get_by_role("button", name=label).click()
    return started.value


def copied(page, label):
    page.get_by_role("button", name=label).click()
    expect(page.locator("#code-title")).to_contain_text("copied")
    page.get_by_role("button", name="Close").click()
    return page.evaluate("navigator.clipboard.readText()")
