"""The listing of simulations, over all streams and sites. `ls`, EDR and the web page use it."""
