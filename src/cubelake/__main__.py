from cubelake.cli import main

main()
