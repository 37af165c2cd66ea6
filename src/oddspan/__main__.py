from oddspan.cli.main import main

main()
