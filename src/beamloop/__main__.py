from beamloop.cli.main import main

main()
