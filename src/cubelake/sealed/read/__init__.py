"""From a sealed body to tiles, or to the messages that it was made of."""
