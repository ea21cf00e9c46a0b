module diskwrites

go 1.26.0
